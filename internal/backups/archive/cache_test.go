package archive

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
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

func cacheOf(t *testing.T, entries []rows.Entry) (*Cache, *chainpb.Plan) {
	store, err := blobtest.NewMemory().Open(t.Context(), "s3://bucket/chain")
	require.NoError(t, err)
	publish(t, store, draft(t, store, pack.Limits{}, 1000, entries...))
	catalog, err := Load(t.Context(), store)
	require.NoError(t, err)
	plan, err := catalog.PlanState(chain.Latest, nil)
	require.NoError(t, err)
	return NewCache(store), plan
}

// Bug 4043. A window cannot end among the versions of one key.
func TestSmallWindowDoesNotHoldAllBlocksOfABusyKey(t *testing.T) {
	var versions []rows.Entry
	for at := range hlc.Timestamp(200) {
		versions = append(versions, put("busy", at+1, strings.Repeat("v", 100<<10)))
	}
	cache, plan := cacheOf(t, versions)
	for _, reverse := range []bool{false, true} {
		w, err := cache.Window(t.Context(), plan, span.Key(versions[0].Key), reverse, SmallWindow)
		require.NoError(t, err)
		require.Len(t, w.Rows, 1)
		require.EqualValues(t, 200, w.Rows[0].Timestamp)
		require.Zero(t, len(cache.blocks.recent), "blocks were held")
	}
}

// Bug 4043. The rows weigh a third of a large window, and take two in memory.
func TestWindowsOfSmallRowsEndByTheirMemory(t *testing.T) {
	all := make([]rows.Entry, 2*LargeWindow/rowBytes)
	for i := range all {
		all[i] = put(fmt.Sprintf("%07d", i), 5, "1")
	}
	cache, plan := cacheOf(t, all)
	for _, reverse := range []bool{false, true} {
		var found []rows.Entry
		for rest := keys.Users; !rest.Empty(); {
			w, err := cache.Window(t.Context(), plan, rest, reverse, LargeWindow)
			require.NoError(t, err)
			require.LessOrEqual(t, len(w.Rows)*rowBytes, LargeWindow)
			found, rest = append(found, w.Rows...), w.Rest
		}
		if reverse {
			slices.Reverse(found)
		}
		require.True(t, slices.EqualFunc(all, found, func(a, b rows.Entry) bool { return bytes.Equal(a.Key, b.Key) }))
	}
}
