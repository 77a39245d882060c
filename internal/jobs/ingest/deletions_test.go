package ingest_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

func TestPurgeOfAWrittenRangeIsPacedThoughItsOwnNodeIsIdle(t *testing.T) {
	t.Parallel()
	ctx, db, id, payments := t.Context(), servertest.Start(t, 1, withoutJobs).KV(0), api.NewJobID(), 0
	protocol := ingest.New(db, ingest.Limits{})
	protocol.Throttle = pace.NewThrottle(func() time.Duration { return time.Hour }, func() uint64 {
		payments++
		return 1 << 30
	})
	stage := func() {
		require.NoError(t, protocol.StageDeletions(ctx, id, "", keys.Users, func(span.Span, uint64) {}))
	}
	require.NoError(t, protocol.BeginSince(ctx, id, keys.Users, wire.ImportStep_PURGE, 1))
	stage()
	require.Zero(t, payments)
	// On a slow machine, a write may no longer be recent when the step comes.
	for tries := 0; payments == 0 && tries < 20; tries++ {
		_, err := db.Update(ctx, func(tx *kv.Tx) error { return tx.Put(keys.User([]byte("k")), nil) })
		require.NoError(t, err)
		stage()
	}
	require.NotZero(t, payments)
}
