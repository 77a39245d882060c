package ingest_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// A slow machine only makes it take longer.
func TestClearingAmongLiveRowsIsSlowedBesideAnExhaustedDisk(t *testing.T) {
	t.Parallel()
	const rows = 20
	oneRowAPage := func(cfg *server.Config) { cfg.Limits.BulkBytes = 100 }
	ctx, db, id := t.Context(), servertest.Start(t, 1, withoutJobs, oneRowAPage).KV(0), api.NewJobID()
	_, err := db.Update(ctx, func(tx *kv.Tx) (err error) {
		for i := 0; i < rows && err == nil; i++ {
			err = tx.Put(keys.User(fmt.Appendf(nil, "%0100d", i)), nil)
		}
		return err
	})
	require.NoError(t, err)
	now, err := db.Router().Now(ctx)
	require.NoError(t, err)
	protocol := ingest.New(db, ingest.Limits{})
	require.NoError(t, protocol.BeginSince(ctx, id, keys.Users, wire.ImportStep_PURGE, now))
	require.NoError(t, protocol.StageDeletions(ctx, id, "", keys.Users, func(span.Span, uint64) {}))

	protocol.Exhausted = func() bool { return true }
	began := time.Now()
	require.NoError(t, protocol.Abort(ctx, id))
	require.GreaterOrEqual(t, time.Since(began), rows*50*time.Millisecond)
}
