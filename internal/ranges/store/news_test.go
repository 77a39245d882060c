package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// R5: the directory hears of a change even if the holder dies before it can tell.
func TestFollowersTellOfANewDescriptor(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Transfer("m", 1)
		c.ChangeReplicas("m", 4, 2)
		want := c.Route("m").Range
		time.Sleep(time.Second)
		for _, follower := range []wire.StoreID{3, 4} {
			require.True(t, slices.ContainsFunc(c.Store(follower).TakeChanged(), func(d *wire.Descriptor) bool {
				return d.Id == want.Id && d.Generation == want.Generation
			}), "store %d", follower)
		}
	})
}
