package waybill

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	health "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// fillAccount opens calls on a client's own connection until its node refuses one. They last as long as ctx.
func fillAccount(ctx context.Context, t *testing.T, db *DB) {
	conn, err := db.router.Round().Next(ctx)
	require.NoError(t, err)
	for {
		watch, err := health.NewHealthClient(conn).Watch(ctx, &health.HealthCheckRequest{})
		require.NoError(t, err)
		if _, err = watch.Recv(); err != nil {
			require.ErrorContains(t, err, "no room for another call")
			return
		}
	}
}

// P4: a node that has no room for the question does not say that the job has failed.
func TestRefusedPollDoesNotFailAJob(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	db, err := Open(ctx, servertest.Start(t, 1, func(cfg *server.Config) { cfg.Limits.Admission.Bytes = 64 << 20 }).Endpoints())
	require.NoError(t, err)
	defer db.Close()
	held, err := db.ImportRows(ctx, func(yield func(Row, error) bool) { yield(Row{Key: []byte("i/1")}, nil) }, ImportOptions{Hold: true})
	require.NoError(t, err)
	full, release := context.WithCancel(ctx)
	defer release()
	// If the client's own poll of the members was open meanwhile, it leaves room for one call.
	for err == nil {
		fillAccount(full, t, db)
		brief, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
		_, err = db.WaitJob(brief, held.Job, nil)
		cancel()
	}
	require.ErrorIs(t, err, ErrOutcomeUnknown)

	time.AfterFunc(300*time.Millisecond, release)
	job, err := db.WaitJob(ctx, held.Job, nil)
	require.NoError(t, err)
	require.Equal(t, JobHeld, job.State)
}
