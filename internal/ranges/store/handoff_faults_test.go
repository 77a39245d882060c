package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// A store that was cut off campaigns in all its ranges as it returns, and what it had sent before arrives then too (bug 2720).
func TestHandoffOutlivesAReturningStoresMessages(t *testing.T) {
	for name, message := range map[string]func(term uint64) *wire.RangeMessage{
		"poll of an old term": func(term uint64) *wire.RangeMessage {
			return &wire.RangeMessage{Type: int32(raftpb.MsgPreVote), Term: term}
		},
		"poll with a short log": func(term uint64) *wire.RangeMessage {
			return &wire.RangeMessage{Type: int32(raftpb.MsgPreVote), Term: term + 2}
		},
		"late refusal": func(term uint64) *wire.RangeMessage {
			return &wire.RangeMessage{Type: int32(raftpb.MsgPreVoteResp), Term: term + 1, Reject: true}
		},
		"old order": func(term uint64) *wire.RangeMessage {
			return &wire.RangeMessage{Type: int32(raftpb.MsgTimeoutNow), Term: term - 1, Handoff: true}
		},
	} {
		t.Run(name, func(t *testing.T) {
			onPermittedRange(t, 3, func(c *Cluster) {
				route := c.Route("k")
				c.Stall(1, true) // Its vote waits.
				c.Start(1, handOffTo(2))
				time.Sleep(10 * time.Millisecond)
				require.Equal(c.T, wire.StoreID(2), c.Store(2).Lookup(Key("k"), false).Holder, "the order has come")
				m := message(route.Term)
				m.Range, m.From, m.To = route.Range.Id, route.Range.ReplicaOn(3).Serial, route.Range.ReplicaOn(2).Serial
				c.Store(2).Deliver(3, []*wire.RangeMessage{m})
				time.Sleep(time.Millisecond)
				c.Stall(1, false)
				require.Less(c.T, timed(func() { c.Must(Put("k", "new")) }), 50*time.Millisecond)
			})
		})
	}
}

// Store 1 has promised store 2 much for an earlier lease, and nothing for this one, whose claim it has missed.
func TestCandidateThatNeverBackedTheHolderWaitsOutNoCeiling(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.Transfer("k", 2)
		c.Transfer("k", 1)
		c.SetFilter(func(from, to wire.StoreID, m *wire.RangeMessage) bool {
			return from != 2 || to != 1 || m.Kind != wire.RangeMessage_CLAIM
		})
		c.Transfer("k", 2)
		c.Cut(2, true)
		require.Less(c.T, timed(func() { insist(c, 2, 1, Put("k", "new")) }), 150*time.Millisecond)
	})
}

// A new holder has yet to hear of any follower's log (bug 2721).
func TestNewHolderHandsNothingToAFollowerThatLacksEntries(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		dropAppendsTo(c, 3)
		c.Must(Put("k", "new"))
		c.Start(1, handOffTo(2))
		time.Sleep(time.Millisecond)
		term := c.Route("k").Term
		c.Start(2, handOffTo(3))
		time.Sleep(200 * time.Millisecond)
		require.Equal(c.T, term, c.Store(2).Lookup(Key("k"), false).Term)
	})
}

// The last append is lost with its connection, and the order comes by the next.
func TestHolderTakesItsLeaseBackFromAnHeirThatLacksEntries(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			if isRaft(m, raftpb.MsgTimeoutNow) {
				c.SetFilter(nil)
			}
			return to != 2 || !isRaft(m, raftpb.MsgApp)
		})
		term := c.Route("k").Term
		c.Start(1, handOffTo(2))
		time.Sleep(time.Millisecond)
		require.Less(c.T, timed(func() { c.Must(Put("k", "new")) }), 150*time.Millisecond)
		require.Greater(c.T, c.Route("k").Term, term+1)
	})
}

// The caller has been sent to the heir, and has no reason to name the old holder.
func TestHeirReplacesAHolderThatFallsSilentBeforeItsVote(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool {
			if isRaft(m, raftpb.MsgVoteResp) && m.Handoff {
				c.Cut(1, true)
			}
			return true
		})
		c.Start(1, handOffTo(2))
		time.Sleep(time.Millisecond)
		require.Less(c.T, timed(func() { insist(c, 0, 2, Put("k", "new")) }), 150*time.Millisecond)
	})
}

func TestNoHandoffToAStoreWhoseLoopsAreLate(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.Split("m")
		c.Must(Put("m", "v"))
		holdUpLoops(c, "m", 200*time.Millisecond, 2)
		time.Sleep(90 * time.Millisecond)
		c.Must(Get("k", 0)) // The permits that this asks for bring the news.
		time.Sleep(time.Millisecond)
		moved := c.Start(1, handOffTo(2))
		time.Sleep(5 * time.Millisecond)
		require.Less(c.T, timed(func() { c.Must(Get("k", 0)) }), time.Millisecond)
		<-moved
		require.Equal(c.T, wire.StoreID(2), c.Route("k").Holder)
	})
}

// The holder's claim to the store that has returned is still waiting for its turn.
func TestReplicaThatKnowsNoHolderDoesNotKeepACallForOneThatItHears(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.Split("m")
		id := c.Route("k").Range.Id
		c.Cut(3, true)
		time.Sleep(3 * time.Second)
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool { return to != 3 || m.Range != id })
		c.Cut(3, false)
		time.Sleep(time.Second)
		call := c.Start(3, against(1, Put("k", "v")))
		for began := time.Now(); len(call) == 0; time.Sleep(2 * time.Millisecond) {
			require.Less(c.T, time.Since(began), 100*time.Millisecond)
			c.Must(Put("m", "v"))
		}
		require.True(c.T, (<-call).Redirect)
	})
}

func TestHandoffIsUrgentFromItsStartOnlyInABusyRange(t *testing.T) {
	for reads, urgent := range map[int]bool{0: false, 100: true} {
		onPermittedRange(t, 3, func(c *Cluster) {
			c.Transfer("k", 2)
			for range reads {
				c.Must(Get("k", 0))
			}
			time.Sleep(100 * time.Millisecond)
			orders := make(chan bool, 1)
			c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool {
				if isRaft(m, raftpb.MsgTimeoutNow) {
					orders <- m.Urgent
				}
				return true
			})
			c.Start(2, handOffTo(1))
			require.Equal(c.T, urgent, <-orders)
		})
	}
}
