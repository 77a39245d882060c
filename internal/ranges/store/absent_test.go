package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// Store 3 never hears that the move from store 2 to store 4 has ended, so it finds two of four voters silent.
func TestReplicaThatLagsInAMoveNeedsNoStoreThatItsRangeCanSpare(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Split("k")
		c.Transfer("k", 1)
		time.Sleep(time.Second)
		lagging := func() *wire.Descriptor { return c.Store(3).Lookup(Key("k"), false).Range }
		id := lagging().Id
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			return to != 3 || m.Range != id || lagging().ReplicaOn(4).GetRole() != wire.Replica_INCOMING
		})
		for _, other := range c.Store(1).Routes() {
			if d := other.Range; d.Id != id {
				c.Must(&wire.Request{Key: d.Start, ChangeReplicas: &wire.ChangeReplicas{Add: 4, Remove: 2, Generation: d.Generation}})
			}
		}
		c.Delay(5 * time.Millisecond) // so that the two steps of the move reach store 3 apart
		c.Start(1, &wire.Request{Key: Key("k"), ChangeReplicas: &wire.ChangeReplicas{Add: 4, Remove: 2, Generation: lagging().Generation}})
		time.Sleep(2 * time.Second)
		moved := c.Route("k")
		c.Crash(1)
		c.Crash(2)
		time.Sleep(5 * time.Second)
		require.Equal(c.T, wire.Replica_OUTGOING, lagging().ReplicaOn(2).GetRole())
		_, needed := c.Store(3).Absent()
		require.Equal(c.T, []wire.StoreID{1, 2}, needed, "for all that it knows, the move has not ended")

		c.Publish(moved)
		_, needed = c.Store(3).Absent()
		require.Empty(c.T, needed)

		c.Crash(4)
		time.Sleep(5 * time.Second)
		_, needed = c.Store(3).Absent()
		require.Equal(c.T, []wire.StoreID{1, 4}, needed)
	})
}
