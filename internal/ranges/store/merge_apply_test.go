package store_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// Store 3 is erasing its frozen replica at the moment when it applies the merge.
func TestMergeThatFindsItsRightReplicaGoneTakesACopy(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("m")
		c.Must(Put("p", "kept"))
		c.Must(Put("q", imported+imported)) // A smaller replica is erased at once.
		right := c.Route("p").Range
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			return to != 3 || !slices.ContainsFunc(m.Entries, func(e *wire.Entry) bool {
				cmd := &command.Command{}
				return cmd.UnmarshalVT(e.Data) == nil && cmd.Absorb != 0
			})
		})
		c.Must(c.Merge("a"))
		c.StallEngine(3, true)
		c.Store(3).Deliver(1, []*wire.RangeMessage{{Range: right.Id, From: right.ReplicaOn(1).Serial, To: right.ReplicaOn(3).Serial, Kind: wire.RangeMessage_REMOVED}})
		c.SetFilter(nil)
		time.Sleep(learnTime)
		c.StallEngine(3, false)
		time.Sleep(2 * learnTime)
		requireServedBy(c, 3, "p", "kept")
	})
}

// A replica's route is what its leader and its neighbours take it to have applied. A new term makes it publish one.
func TestReplicaShowsNoDescriptorThatItIsStillApplying(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("m")
		time.Sleep(learnTime)
		right := c.Route("p").Range
		c.StallEngine(3, true)
		defer c.StallEngine(3, false)
		c.Start(1, c.Merge("a"))
		time.Sleep(time.Second)
		require.Greater(t, c.Store(2).Lookup(Key("p"), false).Range.Generation, right.Generation, "the freeze has committed")
		c.Crash(1)
		time.Sleep(3 * time.Second)
		require.Equal(t, right.Generation, c.Store(3).Lookup(Key("p"), false).Range.Generation)
	})
}
