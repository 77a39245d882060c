package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/store/storetest"
)

// The holder is lost just after a replica change. Store 2 knows that it is a learner now, and has the
// longest log. Store 4 does not know that the change has ended, so it thinks that it needs 2's vote.
func TestRangeRecoversWhenOnlyTheOldVoterKnowsThatAChangeEnded(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		d := c.Route("m").Range
		var changes, lastChange atomic.Uint64
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			for _, e := range m.Entries {
				if e.Type == int32(raftpb.EntryConfChangeV2) && m.Range == d.Id && e.Index > lastChange.Load() {
					lastChange.Store(e.Index)
					changes.Add(1)
				}
			}
			// The third entry leaves the joint configuration.
			tellsOfEnd := changes.Load() == 3 && m.Commit >= lastChange.Load()
			return m.Range != d.Id || to == 1 || to == 2 || to == 4 && !tellsOfEnd
		})
		c.Start(1, &wire.Request{Key: Key("m"), ChangeReplicas: &wire.ChangeReplicas{Add: 4, Remove: 2, Generation: d.Generation}})
		time.Sleep(2 * time.Second)
		c.Start(1, Put("m", "never acknowledged"))
		time.Sleep(100 * time.Millisecond)
		require.Equal(t, wire.Replica_LEARNER, c.Store(2).Lookup(Key("m"), false).Range.ReplicaOn(2).Role)
		require.True(t, c.Store(4).Lookup(Key("m"), false).Range.Joint())

		c.Crash(1)
		c.SetFilter(nil)
		c.Must(Put("m", "v"))
	})
}

// L3: a claim that waited for its replica to be made must not bind it to a leader that has since restarted,
// and so will never release it.
func TestClaimFromBeforeARestartBindsNobody(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		left := c.Route("m").Range.Id
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool { return to != 3 || m.Range != left })
		c.Split("k")
		c.Must(Put("m", "before"))
		c.Crash(2)
		c.Crash(1)
		c.SetFilter(nil)
		c.Restart(1)
		c.Must(Put("m", "after"))
	})
}
