package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// Bug 1002: stores 4 and 5 may serve the later route. Store 4 then takes no copy of the range, though it is named as a learner.
func TestRangeLeapsPastNoRouteThatItsLearnersStoreMayServe(t *testing.T) {
	Run(t, 5, func(c *Cluster) {
		d := c.Route("k").Range
		c.SetFilter(func(from, to wire.StoreID, _ *wire.RangeMessage) bool { return from != 4 && to != 4 })
		later := d.CloneVT()
		later.Generation += 100
		later.Replicas = []*wire.Replica{{Store: 2, Serial: 2}, {Store: 4, Serial: 4}, {Store: 5, Serial: 5}}
		c.Publish(&wire.Route{Range: later})
		c.Start(c.Route("k").Holder, &wire.Request{Key: Key("k"), ChangeReplicas: &wire.ChangeReplicas{Add: 4, Remove: 2, Generation: d.Generation}})
		time.Sleep(6 * time.Second)
		require.Equal(t, wire.Replica_LEARNER, c.Route("k").Range.ReplicaOn(4).GetRole())
		require.Less(t, c.Route("k").Range.Generation, later.Generation)

		c.Crash(5)
		time.Sleep(6 * time.Second)
		require.Greater(t, c.Route("k").Range.Generation, later.Generation)
	})
}
