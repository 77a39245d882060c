package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

func TestASplitWaitsOnlyWhileAMajorityAwaitsCopies(t *testing.T) {
	const copyTime = 3 * time.Second
	Run(t, 3, func(c *Cluster) {
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool {
			if m.Type == Snapshot {
				time.Sleep(copyTime)
			}
			return true
		})
		splitWaits := func(key string, unsound ...wire.StoreID) bool {
			var copies errgroup.Group
			id := c.Route(key).Range.Id
			for _, store := range unsound {
				copies.Go(func() error { return c.Store(store).Replace(c.T.Context(), id) })
			}
			time.Sleep(time.Second)
			began := time.Now()
			c.Split(key)
			waited := time.Since(began)
			require.NoError(t, copies.Wait())
			return waited > copyTime/2
		}
		require.False(t, splitWaits("m", 3))
		require.True(t, splitWaits("f", 2, 3))
	})
}
