package store_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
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
		c.Abandon(2)
		c.Crash(1)
		c.SetFilter(nil)
		c.Restart(1)
		c.Must(Put("m", "after"))
	})
}

// L9: the lease record of a leader that never got to serve may be committed by the next. That leader is alive,
// so the ceilings granted to it lie almost a period ahead, and only its own word saves waiting for them.
func TestLeaderThatNeverServedDelaysNobody(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		time.Sleep(time.Second)
		gaveUp := make(chan time.Time, 1)
		c.SetFilter(func(from, to wire.StoreID, m *wire.RangeMessage) bool {
			if from == 2 && m.Kind == wire.RangeMessage_RELEASE {
				c.SetFilter(nil)
				gaveUp <- time.Now()
			}
			return to != 2 || !isRaft(m, raftpb.MsgAppResp)
		})
		c.Start(1, &wire.Request{Key: Key("k"), TransferLease: &wire.TransferLease{Store: 2}})
		since := <-gaveUp
		c.Must(Put("k", "v"))
		require.Less(t, time.Since(since), 300*time.Millisecond)
	})
}

// L10: the first to campaign waits neither for the leader that gave up nor for the store that it tried to hand off to.
func TestHandoffToAStoreThatHasJustDiedIsSoonMadeGood(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		keys := []string{"a", "b", "c"} // one range for each order of campaigns
		for _, key := range keys {
			c.Split(key)
		}
		time.Sleep(time.Second)
		c.Crash(3)
		crashed := time.Now()
		for _, key := range keys {
			c.Start(1, &wire.Request{Key: Key(key), TransferLease: &wire.TransferLease{Store: 3}})
		}
		for _, key := range keys {
			c.Must(Put(key, "v"))
		}
		require.Less(t, time.Since(crashed), 1150*time.Millisecond)
	})
}

// A replica that has promised its vote gives the candidate time to use it.
func TestVoterDoesNotCampaignAgainstItsCandidate(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		before := c.Route("k")
		time.Sleep(time.Second)
		var mu sync.Mutex
		candidates := map[wire.StoreID]bool{}
		c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
			if m.Range == before.Range.Id && isRaft(m, raftpb.MsgPreVote) {
				mu.Lock()
				defer mu.Unlock()
				candidates[from] = true
			}
			return true
		})
		c.Delay(70 * time.Millisecond)
		c.Crash(1)
		c.Must(Put("k", "v"))
		mu.Lock()
		defer mu.Unlock()
		require.Len(t, candidates, 1)
	})
}

// L3: nor is such a claim answered. The restarted store would count on a promise that its old self was given.
func TestClaimFromAnEndedEpochIsNotBacked(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		left := c.Route("m").Range.Id
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool { return to != 3 || m.Range != left })
		c.Split("k")
		right := c.Route("m")
		c.Abandon(2)
		c.Crash(1)
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool {
			if m.Range == right.Range.Id && m.Kind == wire.RangeMessage_BACKING && m.Term == right.Term {
				t.Error("a claim from before the restart was backed")
			}
			return true
		})
		c.Restart(1)
		c.Must(Put("m", "v"))
	})
}

// L9: a crash could take a store back to the old term, in which it might grant more than it has reported.
func TestCeilingIsReportedOnlyOnceTheTermIsDurable(t *testing.T) {
	Run(t, 5, func(c *Cluster) {
		c.ChangeReplicas("k", 4, 0)
		c.ChangeReplicas("k", 5, 0)
		id := c.Route("k").Range.Id
		time.Sleep(2 * time.Second)
		var stalled atomic.Uint64
		var reported atomic.Bool
		c.SetFilter(func(from, to wire.StoreID, m *wire.RangeMessage) bool {
			if m.Range == id && isRaft(m, raftpb.MsgVote) && to != 1 && stalled.CompareAndSwap(0, uint64(to)) {
				c.Stall(to, true)
			}
			if m.Range == id && m.Kind == wire.RangeMessage_BACKING && m.PriorTerm != 0 && uint64(from) == stalled.Load() {
				reported.Store(true)
			}
			return true
		})
		c.Crash(1)
		c.Must(Put("k", "v"))
		time.Sleep(100 * time.Millisecond)
		early := reported.Load()
		c.Stall(wire.StoreID(stalled.Load()), false)
		time.Sleep(100 * time.Millisecond)
		require.False(t, early)
		require.True(t, reported.Load())
	})
}

// L10: store 2 sleeps through the holder's handoff and removal, and the next holder is lost before it wakes.
func TestRemovedHolderBindsNobody(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Must(Put("m", "before"))
		id := c.Route("m").Range.Id
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool { return to != 2 || m.Range != id })
		c.Stall(2, true)
		c.Transfer("m", 3)
		c.ChangeReplicas("m", 4, 1)
		time.Sleep(time.Second)
		require.Nil(t, c.Store(1).Lookup(Key("m"), false))
		c.Crash(3)
		c.Stall(2, false)
		c.SetFilter(nil)
		require.Equal(t, "before", Value(c.Must(Get("m", 0))))
	})
}
