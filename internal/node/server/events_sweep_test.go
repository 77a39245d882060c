package server_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/client/eventlog"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestOnlyEventsPastTheirTimeAreSwept(t *testing.T) {
	db := servertest.Start(t, 1, func(cfg *server.Config) { cfg.Limits.SteadyTime = time.Millisecond }).KV(0)
	// The old ones take more than one transaction to delete.
	for i, age := range []time.Duration{eventlog.Kept + 2*time.Hour, eventlog.Kept + time.Hour, eventlog.Kept - time.Hour} {
		log := eventlog.New(func() uint64 { return uint64(time.Now().Add(-age).UnixNano()) }, slog.New(slog.DiscardHandler))
		for range 600 {
			log.Note(eventlog.Job, "", fmt.Sprint(i))
		}
		ctx, stop := context.WithCancel(t.Context())
		go func() {
			log.Await(ctx)
			stop()
		}()
		log.Run(ctx, db, 1)
	}
	eventually(t, func(c *assert.CollectT) {
		require.NoError(c, eventlog.Sweep(t.Context(), db))
		left := map[string]int{}
		for e, err := range eventlog.Read(t.Context(), db, 0) {
			require.NoError(c, err)
			if e.Kind == eventlog.Job {
				left[e.Message]++
			}
		}
		require.Equal(c, map[string]int{"2": 600}, left)
	})
}
