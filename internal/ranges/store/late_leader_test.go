package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// L10: the successor's heartbeats are on time, but its loop loses nearly all of its own, and never gets to the acknowledgements.
func TestLeaderWhoseLoopIsAlwaysLateGivesWay(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("k", "v"))
		c.SetFilter(func(from, to wire.StoreID, m *wire.RangeMessage) bool {
			if from == 2 && isRaft(m, raftpb.MsgHeartbeat) {
				time.Sleep(time.Second)
			}
			return to != 2 || !isRaft(m, raftpb.MsgAppResp)
		})
		defer c.SetFilter(nil)
		<-c.Start(1, handOffTo(2))
		_, err := c.DoWithin(20*time.Second, Put("k", "after"))
		require.NoError(t, err)
	})
}

// One round of the new leader's loop outlasts all the time for a start, and another leader would fare no better.
func TestLeaderWhoseLoopIsLateHasTheRoundsThatAStartNeeds(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("k", "v"))
		id := c.Route("k").Range.Id
		var gaveWay atomic.Bool
		c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
			if from != 1 && m.Range == id && m.Kind == wire.RangeMessage_RELEASE {
				gaveWay.Store(true)
			}
			if m.Range == id && m.Kind == wire.RangeMessage_CLAIM {
				time.Sleep(7 * time.Second)
			}
			return true
		})
		defer c.SetFilter(nil)
		c.Crash(1)
		_, err := c.DoWithin(time.Minute, Put("k", "after"))
		require.False(t, gaveWay.Load(), "a leader stepped down")
		require.NoError(t, err)
	})
}
