package archive

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
)

// B9. An expiry's first base passes and then loses its place, as to a join. The storage spoils its second.
func TestExpiryReadsBackEachBaseThatItWrites(t *testing.T) {
	ctx, store := t.Context(), blobtest.NewMemory().Store()
	publish(t, store, draft(t, store, pack.Limits{}, 10, put("a", 5, "old")))
	publish(t, store, draft(t, store, pack.Limits{}, 20, put("b", 15, "new")))

	bases := 0
	rebase := func(c *chain.Chain, link uint32, check func(*chainpb.Manifest) error) (err error) {
		bases++
		base, plan := c.DraftBase(link)
		base.Job, base.Writers = 7, []string{fmt.Sprintf("data/7/%d-", bases)}
		w := pack.NewWriter(store, base.Writers[0], pack.Limits{})
		require.NoError(t, Compact(ctx, store, plan, true, w))
		base.Root, err = w.EndRun(ctx)
		require.NoError(t, err)
		base.Bytes, err = w.Close(ctx)
		require.NoError(t, err)
		if bases == 1 {
			require.NoError(t, check(base))
			return api.Errorf(api.Code_ALREADY_EXISTS, "another job has just replaced the link")
		}
		require.NoError(t, store.Put(ctx, base.Root[0].Object, make([]byte, base.Bytes)))
		if err := check(base); err != nil {
			return err
		}
		return store.PutIfAbsent(ctx, chain.Link{Manifest: base}.Name(), chain.Encode(base))
	}
	_, failure := Expiry{
		Before: 20, Apply: true, Rebase: rebase,
		ReadBack: ReadBackHere(ctx, store),
		Settled:  func(uint64, chain.Catalog, []uint32) (bool, error) { return false, nil },
	}.Run(ctx, store)

	state, err := read(t, store, chain.Latest)
	require.NoError(t, err)
	require.Equal(t, []string{"a=old", "b=new"}, state)
	require.True(t, api.HasCode(failure, api.Code_DAMAGED), failure)
}
