package server_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	health "google.golang.org/grpc/health/grpc_health_v1"

	"github.com/tallowmere/waybill"
)

// fillDoor opens calls at the first node until it refuses one. They last as long as ctx.
func (c cluster) fillDoor(ctx context.Context) {
	for {
		conn, err := grpc.NewClient(c.Endpoints()[0], grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(c.t, err)
		c.t.Cleanup(func() { conn.Close() })
		// On a busy machine, a round trip for each would take minutes.
		var watches [500]health.Health_WatchClient
		for i := range watches {
			watches[i], err = health.NewHealthClient(conn).Watch(ctx, &health.HealthCheckRequest{})
			require.NoError(c.t, err)
		}
		for _, watch := range watches {
			if _, err = watch.Recv(); err != nil {
				require.ErrorContains(c.t, err, "gRPC calls open")
				return
			}
		}
	}
}

// P4: a node that has no room for the question does not say that the job has failed.
func TestRefusedPollDoesNotFailAJob(t *testing.T) {
	c := start(t, 1)
	held, err := c.db.ImportRows(c.ctx, func(yield func(waybill.Row, error) bool) {
		yield(waybill.Row{Key: []byte("i/1")}, nil)
	}, waybill.ImportOptions{Hold: true})
	require.NoError(t, err)
	full, release := context.WithCancel(c.ctx)
	defer release()
	// If the client's own poll of the members was open meanwhile, it leaves room for one call.
	for err == nil {
		c.fillDoor(full)
		brief, cancel := context.WithTimeout(c.ctx, 300*time.Millisecond)
		_, err = c.db.WaitJob(brief, held.Job, nil)
		cancel()
	}
	require.ErrorIs(t, err, waybill.ErrOutcomeUnknown)

	time.AfterFunc(300*time.Millisecond, release)
	job, err := c.db.WaitJob(c.ctx, held.Job, nil)
	require.NoError(t, err)
	require.Equal(t, waybill.JobHeld, job.State)
}
