package store_test

import (
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

func TestMergeKeepsRowsOutcomesAndParts(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		x := newCrossing(c)
		write := increment("z")
		c.Must(write)
		c.Must(x.commit)
		c.Transfer("m", 2)
		c.Must(c.Merge("a"))
		require.Equal(t, "1", Value(c.Must(Get("m", 0))))
		successions["restart of all"](c)
		require.Equal(t, c.Route("a").Range.Id, c.Route("z").Range.Id)
		require.True(t, c.Must(write).Repeated)
		require.Equal(t, "1", Value(c.Must(Get("z", 0))))
	})
}

// L8.
func TestFreezeBindsLaterHoldersUntilTheMergeIsGivenUp(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		c.Must(Put("m", "v"))
		c.Transfer("m", 2)
		merge := c.Merge("a")
		left := c.Route("a").Range.Id
		// Store 3 hears nothing of the left range, so the merge can freeze the right one but not finish.
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool { return m.Range != left || to != 3 })
		refusal := c.Start(1, merge)
		time.Sleep(200 * time.Millisecond)
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return m.Range != left })
		c.Crash(2)
		time.Sleep(5 * time.Second)
		for _, id := range []wire.StoreID{1, 3} {
			require.True(t, (<-c.Start(id, Get("m", 0))).Redirect)
		}
		require.True(t, (<-refusal).Redirect)

		c.SetFilter(nil)
		require.Equal(t, "v", Value(c.Must(Get("m", 0))))
		require.NotEqual(t, left, c.Route("m").Range.Id)
		requireCode(c, api.Code_REFUSED, merge)
	})
}

// missMerge merges the ranges on both sides of "k" without store 3 getting that entry, and crashes it.
func missMerge(c *Cluster) {
	merge, left := c.Merge("a"), c.Route("a").Range.Id
	var entries atomic.Int32
	c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
		if to != 3 || m.Range != left || !isRaft(m, raftpb.MsgApp) {
			return true
		}
		return entries.Add(int32(len(m.Entries))) <= 1
	})
	c.Must(merge)
	c.Crash(3)
	c.SetFilter(nil)
}

func TestMergeLearnedLate(t *testing.T) {
	for how, meanwhile := range map[string]func(*Cluster){
		"by log":                         func(*Cluster) {},
		"by snapshot":                    (*Cluster).Outrun,
		"by snapshot, after a new split": func(c *Cluster) { c.Split("k"); c.Outrun() },
		"by snapshot, split further on":  func(c *Cluster) { c.Split("l"); c.Outrun() },
	} {
		t.Run(how, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				c.Split("k")
				c.Must(Put("m", "before"))
				missMerge(c)
				c.Must(Put("n", "after"))
				meanwhile(c)
				c.Restart(3)
				c.Transfer("m", 3)
				require.Equal(t, "before", Value(<-c.Start(3, Get("m", 0))))
				require.Equal(t, "after", Value(<-c.Start(3, Get("n", 0))))
			})
		})
	}
}

// A range that was merged away leaves a tombstone, so making one with its ID again would lose its keys.
func TestDelayedSplitCannotReviveAMergedRange(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		split := &wire.Request{Key: Key("k"), Split: &wire.Split{Range: 100, Generation: c.Route("k").Range.Generation}}
		c.Must(split)
		c.Must(Put("m", "v"))
		c.Must(c.Merge("a"))
		requireCode(c, api.Code_REFUSED, split)
		require.Equal(t, "v", Value(c.Must(Get("m", 0))))
	})
}

// P4.
func TestCountersSurviveMergesAndCrashes(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		const each = 100
		counters := []string{"b", "m", "t"}
		var clients sync.WaitGroup
		for _, key := range counters {
			clients.Go(func() {
				for range each {
					c.Must(increment(key))
					time.Sleep(rand.N(400 * time.Millisecond))
				}
			})
		}
		for range 10 {
			c.Split("k")
			c.Transfer("m", rand.N[wire.StoreID](3)+1)
			merged := c.Start(c.Route("a").Holder, c.Merge("a"))
			time.Sleep(rand.N(100 * time.Millisecond))
			crashed := rand.N[wire.StoreID](3) + 1
			c.Crash(crashed)
			c.Restart(crashed)
			<-merged
			time.Sleep(2 * time.Second)
		}
		clients.Wait()
		for _, key := range counters {
			require.Equal(t, strconv.Itoa(each), Value(c.Must(Get(key, 0))))
		}
	})
}

// L8: a merge needs every replica, so one that has lost a store must not keep its right range frozen.
func TestFrozenRangeServesSoonAfterAStoreIsLost(t *testing.T) {
	for name, lost := range map[string]wire.StoreID{"the holder": 1, "a follower": 3} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				c.Split("k")
				c.Must(Put("m", "v"))
				time.Sleep(time.Second)
				merge, left := c.Merge("a"), c.Route("a").Range.Id
				c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool { return m.Range != left || to != 3 })
				c.Start(1, merge)
				time.Sleep(100 * time.Millisecond)
				c.Crash(lost)
				c.SetFilter(nil)
				crashed := time.Now()
				c.Must(Put("a", "v"))
				failover := time.Since(crashed)
				require.Equal(t, "v", Value(c.Must(Get("m", 0))))
				require.Less(t, time.Since(crashed), max(failover, time.Second)+300*time.Millisecond)
			})
		})
	}
}
