package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

func TestMoveWhoseCopyKeepsFailingEnds(t *testing.T) {
	storetest.Run(t, 4, func(c *storetest.Cluster) {
		c.Transfer("k", 1)
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			return to != 4 || m.Type != storetest.Snapshot
		})
		began, change := time.Now(), &wire.ChangeReplicas{Add: 4, Remove: 3, Generation: c.Route("k").Range.Generation}
		_, err := c.Do(&wire.Request{Key: storetest.Key("k"), ChangeReplicas: change})
		require.ErrorContains(c.T, err, "its copy keeps failing")
		require.Less(c.T, time.Since(began), 15*time.Second)
		time.Sleep(time.Second)
		require.Len(c.T, c.Route("k").Range.Replicas, 3, "the learner is in nobody's way")

		// A short spell of failures ends no move, and the earlier ones are forgotten.
		soon := time.Now().Add(5 * time.Second)
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool {
			return m.Type != storetest.Snapshot || time.Now().After(soon)
		})
		c.ChangeReplicas("k", 4, 3)
	})
}

func TestMoveToAStoreThatCannotEraseItsEarlierReplicaEnds(t *testing.T) {
	storetest.Run(t, 4, func(c *storetest.Cluster) {
		c.Must(storetest.Put("k", "v"))
		c.StallEngine(3, true)
		defer c.StallEngine(3, false)
		c.ChangeReplicas("k", 4, 3)
		began, change := time.Now(), &wire.ChangeReplicas{Add: 3, Remove: 2, Generation: c.Route("k").Range.Generation}
		_, err := c.Do(&wire.Request{Key: storetest.Key("k"), ChangeReplicas: change})
		require.ErrorContains(c.T, err, "its copy keeps failing")
		require.Less(c.T, time.Since(began), 15*time.Second)

		c.StallEngine(3, false)
		time.Sleep(time.Second)
		c.ChangeReplicas("k", 3, 2)
	})
}
