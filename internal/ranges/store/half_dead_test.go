package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/test/known"
)

// These holders are heard, and cannot serve.

func TestDeafHolderIsReplaced(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		read := c.Must(Get("k", 0)).Timestamp
		c.Mute(2, 1, true)
		c.Mute(3, 1, true)
		done := make(chan struct{})
		defer close(done)
		go func() {
			for {
				select {
				case <-done:
					return
				case <-time.After(5 * time.Millisecond):
					c.Start(1, Get("k", 0)) // So it keeps asking for permits.
				}
			}
		}()
		require.Less(c.T, timed(func() { insist(c, 1, 2, Put("k", "new")) }), 250*time.Millisecond)
		requireSentAway(c, 1, Get("k", 0))
		require.Greater(c.T, c.Must(Get("k", 0)).Rows[0].Timestamp, read)

		c.Mute(2, 1, false)
		c.Mute(3, 1, false)
		time.Sleep(time.Second)
		c.Transfer("k", 1)
		require.Equal(c.T, "new", Value(<-c.Start(1, Get("k", 0))))
	})
}

func TestHolderWithAStalledDiskGivesWay(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.Stall(1, true)
		defer c.Stall(1, false)
		require.Less(c.T, timed(func() {
			require.True(c.T, api.HasCode((<-c.Start(1, Put("k", "first"))).Err(), api.Code_OUTCOME_UNKNOWN))
			insist(c, 0, 2, Put("j", "second"))
		}), 300*time.Millisecond)
		require.Equal(c.T, "first", Value(c.Must(Get("k", 0))))
	})
}

func TestHolderStaysIfNoQuickerDisksCouldTakeOver(t *testing.T) {
	for name, stalled := range map[string][]wire.StoreID{"all are slow": {1, 2, 3}, "two are slow": {1, 3}} {
		t.Run(name, func(t *testing.T) {
			onPermittedRange(t, 3, func(c *Cluster) {
				term := c.Route("k").Term
				for _, id := range stalled {
					c.Stall(id, true)
				}
				write := c.Start(1, Put("k", "new"))
				time.Sleep(400 * time.Millisecond)
				for _, id := range stalled {
					c.Stall(id, false)
				}
				require.NoError(c.T, (<-write).Err())
				require.Equal(c.T, term, c.Route("k").Term)
			})
		})
	}
}

// A caller that is told of no holder tries every replica, and the one that is cut off must not keep it.
func TestCutOffStoreKeepsNoCallForALeaseThatItLacks(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		c.Split("m")
		c.Transfer("m", 2)
		c.Cut(1, true)
		time.Sleep(100 * time.Millisecond)
		requireSentAway(c, 1, Get("k", 0))
		require.Zero(c.T, timed(func() { requireSentAway(c, 1, against(2, Put("m", "v"))) }))
		require.Zero(c.T, timed(func() { requireSentAway(c, 1, hedged(Get("m", 0))) }))
		time.Sleep(3 * time.Second)
		require.Zero(c.T, timed(func() { requireSentAway(c, 1, Put("k", "v")) }), "once it has stepped down")
	})
}

// The follower may have promised support before it restarted, and waits that out (L3).
func TestHolderIsReplacedSoonAfterAFollowersRestart(t *testing.T) {
	if known.Issue(t, "A failover takes up to 2 s within 2 s of another node's restart", "is not less than") {
		return
	}
	onPermittedRange(t, 3, func(c *Cluster) {
		c.Crash(3)
		c.Restart(3)
		time.Sleep(500 * time.Millisecond)
		require.False(c.T, c.Store(3).Unvouched())
		c.Crash(1)
		require.Less(c.T, timed(func() { insist(c, 1, 2, Put("k", "new")) }), 250*time.Millisecond)
	})
}

// holdUpLoops keeps the loops of some followers of store 1 busy with a key's range.
func holdUpLoops(c *Cluster, key string, d time.Duration, followers ...wire.StoreID) {
	route, until := c.Route(key), time.Now().Add(d)
	c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool {
		if m.Range == route.Range.Id && m.Kind == wire.RangeMessage_BACKING {
			time.Sleep(time.Until(until))
		}
		return true
	})
	for _, id := range followers {
		c.Store(id).Deliver(1, []*wire.RangeMessage{{
			Kind: wire.RangeMessage_CLAIM, Range: route.Range.Id, Term: route.Term, From: route.Range.ReplicaOn(1).Serial, To: route.Range.ReplicaOn(id).Serial,
		}})
	}
}

// A node that has given leases up so counts as slow for a minute, and its operator is told to check the network (bug 2723).
func TestHolderIsNotBlamedForItsFollowersBacklogs(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		holdUpLoops(c, "k", 8*time.Second, 2, 3)
		write := c.Start(1, Put("k", "new"))
		for range 40 {
			time.Sleep(200 * time.Millisecond)
			c.Must(Get("j", 0))
		}
		require.NoError(c.T, (<-write).Err())
		require.Zero(c.T, c.Store(1).Stalls())
	})
}

// stickLoop keeps a loop of store 1 in one step, with a write.
func stickLoop(c *Cluster, d time.Duration) (until time.Time) {
	until = time.Now().Add(d)
	c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
		if from == 1 && len(m.Entries) > 0 {
			time.Sleep(time.Until(until))
		}
		return true
	})
	c.Start(1, Put("j", "first"))
	return until
}

func TestHolderWhoseLoopsStandStillIsReplaced(t *testing.T) {
	onPermittedRange(t, 3, func(c *Cluster) {
		until := stickLoop(c, 2*time.Second)
		require.Less(c.T, timed(func() {
			for c.Store(2).Lookup(Key("k"), false).Holder == 1 && time.Now().Before(until) {
				<-c.Start(2, against(1, Put("k", "new")))
				time.Sleep(callersPatience)
			}
		}), 500*time.Millisecond)
		insist(c, 1, 2, Put("k", "newer"))
		require.Less(c.T, timed(func() { requireSentAway(c, 1, Get("k", 0)) }), callersPatience)

		time.Sleep(3 * time.Second)
		c.Transfer("k", 1)
		require.Equal(c.T, "newer", Value(<-c.Start(1, Get("k", 0))))
	})
}

func TestStuckHolderServesReadsIfNoOtherCould(t *testing.T) {
	for name, harm := range map[string]func(*Cluster){
		"a follower is down":  func(c *Cluster) { c.Crash(3); time.Sleep(2 * time.Second) },
		"a follower is stuck": func(c *Cluster) { c.Stall(3, true); c.Must(Put("k", "old")); time.Sleep(200 * time.Millisecond) },
	} {
		t.Run(name, func(t *testing.T) {
			onPermittedRange(t, 3, func(c *Cluster) {
				harm(c)
				defer c.Stall(3, false)
				for until := stickLoop(c, time.Second); time.Now().Before(until); time.Sleep(20 * time.Millisecond) {
					require.Equal(c.T, "old", Value(<-c.Start(1, Get("k", 0))))
				}
			})
		})
	}
}
