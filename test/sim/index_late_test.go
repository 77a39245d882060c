package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// N2: the range may have forgotten the index's end. That it knows the index again from a late CLOSE proves nothing.
func TestIndexOpensAtNoTimeBeforeTheHistoryThoughALateCloseCameFirst(t *testing.T) {
	onStage(t, 3, func(s stage) {
		router, ctx := s.node(1).node.Load().KV().Router(), s.within(patience)
		require.NoError(t, router.Split(ctx, keys.Entries.Start, true))
		x := &wire.Index{Id: 7, Name: "late", Prefix: []byte("s/"), Fields: []string{"depot"}, Created: router.Time()}
		entries := x.Entries()
		take := func(step wire.IndexStep_Step, at uint64) error {
			return errorOf(router.Do(ctx, &wire.Request{Key: entries.Start, End: entries.End, IndexStep: &wire.IndexStep{Step: step, Index: x, Timestamp: at}}))
		}
		time.Sleep(time.Second)
		require.NoError(t, take(wire.IndexStep_CLOSE, 1))
		collected, err := router.Do(ctx, &wire.Request{Key: entries.Start, End: entries.End, Collect: &wire.Collect{Oldest: x.Created + 1}})
		require.NoError(t, err)
		require.Greater(t, collected.Oldest, x.Created)
		err = take(wire.IndexStep_OPEN, x.Created)
		require.True(t, api.HasCode(err, api.Code_CONFLICT), "%v", err)
		require.NoError(t, take(wire.IndexStep_OPEN, router.Time()))
	})
}
