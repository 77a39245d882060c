package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/test/known"
)

// holdJoint has store 2 move store 3's replica to store 4, and keeps the range between the two steps until the filter is changed.
func holdJoint(c *Cluster) {
	c.Transfer("k", 2)
	d := c.Route("k").Range
	var changes, lastChange atomic.Uint64
	c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool {
		for _, e := range m.Entries {
			if e.Type == int32(raftpb.EntryConfChangeV2) && m.Range == d.Id && e.Index > lastChange.Load() {
				lastChange.Store(e.Index)
				changes.Add(1)
			}
		}
		// The third entry leaves the joint configuration.
		return m.Range != d.Id || changes.Load() < 3 || len(m.Entries) == 0
	})
	c.Start(2, &wire.Request{Key: Key("k"), ChangeReplicas: &wire.ChangeReplicas{Add: 4, Remove: 3, Generation: d.Generation}})
	time.Sleep(300 * time.Millisecond)
	require.True(c.T, c.Store(2).Lookup(Key("k"), false).Range.Joint())
}

// R14: store 2 crashes at the moment when the stop of store 1 ends.
func TestStopEndsOnlyOnceItsRangesAreSealed(t *testing.T) {
	for name, before := range map[string]func(*Cluster){
		"it has the lease": func(c *Cluster) { c.Transfer("k", 1) },
		"the lease is on its way to it": func(c *Cluster) {
			c.Transfer("k", 2)
			c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool { return to != 1 || !m.Handoff })
			c.Start(2, &wire.Request{Key: Key("k"), TransferLease: &wire.TransferLease{Store: 1}})
			time.Sleep(100 * time.Millisecond)
			require.EqualValues(c.T, 1, c.Store(2).Lookup(Key("k"), false).Holder)
			require.EqualValues(c.T, 2, c.Store(1).Lookup(Key("k"), false).Holder)
		},
		"the voters are changing": func(c *Cluster) {
			holdJoint(c)
			time.AfterFunc(300*time.Millisecond, func() { c.SetFilter(nil) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 4, func(c *Cluster) {
				c.Must(Put("k", "acknowledged"))
				time.Sleep(3 * time.Second) // No store votes just after its start (L3).
				before(c)
				c.Stop(1)
				c.Crash(2)
				c.Restart(2)
				requireAcknowledged(c)
			})
		})
	}
}

func TestRangeServesAfterACrashInAChangeOfVotersBesideAStoppedStore(t *testing.T) {
	if known.Issue(t, "A crash during a change of voters can make a range wait for an absent node", `no store served key.* get:`) {
		return
	}
	Run(t, 4, func(c *Cluster) {
		c.Must(Put("k", "acknowledged"))
		c.Stop(1)
		time.Sleep(sealTime)
		holdJoint(c)
		c.Crash(2)
		c.SetFilter(nil)
		c.Restart(2)
		requireAcknowledged(c)
	})
}

// stopWithAPromise stops store 4, which may then not vote without the leave of stores 1 and 2.
func stopWithAPromise(c *Cluster) {
	c.Must(Put("k", "acknowledged"))
	c.Split("k")
	c.ChangeReplicas("a", 4, 3)
	c.Transfer("k", 2)
	c.Stop(4)
	c.ChangeReplicas("a", 3, 4)
}

// R15: the wait is told of, and can be ended. The change began while store 1 could still make up the majority.
func TestHolderThatMayNotWorkWithItsNewVoterNamesTheAbsentStore(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		stopWithAPromise(c)
		c.SetSealFilter(func(*wire.SealRequest) bool { return false })
		c.Restart(4)
		time.Sleep(3 * time.Second)
		holdJoint(c)
		c.Crash(1)
		c.SetFilter(nil)
		c.SetSealFilter(nil)
		time.Sleep(20 * time.Second)
		awaited, _ := c.Store(2).Absent()
		require.Equal(t, []wire.StoreID{1}, awaited)
		c.Abandon(1)
		requireAcknowledged(c)
	})
}

func TestMoveToAStoreWithoutLeaveStopsNoRange(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		stopWithAPromise(c)
		c.Crash(1)
		c.Restart(4)
		_, err := c.Do(&wire.Request{Key: Key("k"), ChangeReplicas: &wire.ChangeReplicas{Add: 4, Remove: 3, Generation: c.Route("k").Range.Generation}})
		require.ErrorContains(t, err, "awaits an absent node's leave")
		time.Sleep(20 * time.Second)
		requireAcknowledged(c)
		require.Len(t, c.Route("k").Range.Replicas, 3, "a learner would block the repair")
	})
}

// L10.
func TestStoreThatStopsWithALeaseReleasesIt(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Transfer("k", 1)
		time.Sleep(3 * time.Second)
		began := time.Now()
		c.Stop(1)
		c.Must(Put("k", "v"))
		require.Less(t, time.Since(began), time.Second)
	})
}
