package archive

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// Bug 2965. Both chains are of one cluster, and have the same number, times and names of objects.
func TestCacheGivesNoWindowOfAReplacedChain(t *testing.T) {
	ctx := t.Context()
	store, err := blobtest.NewMemory().Open(ctx, "s3://bucket/chain")
	require.NoError(t, err)
	cache, reloader := NewCache(store), &Reloader{}
	for _, value := range []string{"first", "the second"} {
		for _, name := range names(t, store, "") {
			require.NoError(t, store.Delete(ctx, name))
		}
		publish(t, store, draft(t, store, tiny, 10, put("a", 5, value)))
		catalog, err := reloader.Load(ctx, store)
		require.NoError(t, err)
		plan, err := catalog.PlanState(chain.Latest, nil)
		require.NoError(t, err)
		w, err := cache.Window(ctx, plan, keys.Users, false, SmallWindow)
		require.NoError(t, err)
		require.Len(t, w.Rows, 1)
		require.Equal(t, value, string(w.Rows[0].Value))
	}
}
