package waybill

import (
	"context"
	"iter"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	health "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func startSmall(t *testing.T, nodes int) (context.Context, *servertest.Cluster, *DB) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	c := servertest.Start(t, nodes, func(cfg *server.Config) { cfg.Limits.Admission.Bytes = 64 << 20 })
	db, err := Open(ctx, c.Endpoints())
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	return ctx, c, db
}

// fillAccount opens calls on a client's own connection until the first node refuses one. They last as long as ctx.
func fillAccount(ctx context.Context, t *testing.T, db *DB) {
	conn, err := db.router.Conn(ctx, slices.Min(db.router.Stores()))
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
	ctx, _, db := startSmall(t, 1)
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

func TestFollowerWaitsOutARefusedCall(t *testing.T) {
	ctx, c, db := startSmall(t, 3)
	// While the ranges do not answer, the present takes a gRPC call.
	c.Crash(1)
	c.Crash(2)
	full, release := context.WithCancel(ctx)
	defer release()
	var err error
	for err == nil {
		fillAccount(full, t, db)
		_, err = db.router.Now(ctx)
	}
	require.ErrorIs(t, err, ErrOverloaded)

	var repair sync.WaitGroup
	defer repair.Wait()
	repair.Go(func() {
		time.Sleep(2 * time.Second)
		release()
		c.Launch(1)
		c.Launch(2)
	})
	next, stop := iter.Pull2(db.Follow(ctx, Prefix("k"), 0))
	defer stop()
	event, err, _ := next()
	require.NoError(t, err)
	require.NotZero(t, event.Resolved)
}
