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

// A holder that must be mended hands its lease on, and then asks for a copy. By then it may be installing one already.
func TestReplicaThatIsInstallingACopyAsksForNoOther(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("a", "kept"))
		time.Sleep(3 * time.Second) // No store votes just after its start (L3).
		c.Stop(3)                   // The other two now rely on a seal, which their messages carry.
		id := c.Route("a").Range.Id
		c.LagAnswers(1, 1500*time.Millisecond)
		c.StallInstalls(1, true)
		var replacing errgroup.Group
		replacing.Go(func() error { return c.Store(1).Replace(c.T.Context(), id) })
		time.Sleep(3 * time.Second)
		c.StallInstalls(1, false)
		require.NoError(c.T, replacing.Wait())
		requireServedBy(c, 1, "a", "kept")
	})
}
