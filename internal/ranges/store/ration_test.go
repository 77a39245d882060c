package store_test

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// Store 3 follows all ranges, which store 1 holds. Their second follower is store 4 in the first few, and store 2 in the rest.
const busyRanges, fewRanges = 60, 10

func busyKey(i int) string { return fmt.Sprintf("%04d", i) }

// besideASlowFollower writes 600 entries a second, and gives store 3 the time for 400 messages. The test begins once that has
// gone on for long enough to leave seconds of them waiting. slowest returns the longest that a write has taken since it was last called.
func besideASlowFollower(t *testing.T, holderOfFew wire.StoreID, test func(c *Cluster, slowest func() time.Duration)) {
	Run(t, 4, func(c *Cluster) {
		splitInto(c, busyRanges)
		for i := range fewRanges {
			c.ChangeReplicas(busyKey(i), 4, 2)
			c.Transfer(busyKey(i), holderOfFew)
		}
		c.SetSlow(3)
		c.Throttle(3, 2500*time.Microsecond)
		var writers sync.WaitGroup
		var stop atomic.Bool
		var mu sync.Mutex
		var longest time.Duration
		for i := range busyRanges {
			writers.Go(func() {
				for time.Sleep(time.Duration(i) * time.Millisecond); !stop.Load(); time.Sleep(100 * time.Millisecond) {
					began := time.Now()
					putAtSoundStore(c, busyKey(i))
					mu.Lock()
					longest = max(longest, time.Since(began))
					mu.Unlock()
				}
			})
		}
		defer writers.Wait()
		defer stop.Store(true)
		defer c.Throttle(3, 0)
		time.Sleep(12 * time.Second)
		test(c, func() (slowest time.Duration) {
			mu.Lock()
			defer mu.Unlock()
			slowest, longest = longest, 0
			return slowest
		})
	})
}

// putAtSoundStore tries stores 1 and 4 in turn, and tells the one that the other is silent if it is down, as a client would.
func putAtSoundStore(c *Cluster, key string) {
	for id, began := wire.StoreID(1), time.Now(); time.Since(began) < time.Minute; id = 5 - id {
		put := Put(key, "v")
		if !c.Running(5 - id) {
			put.Silent = 5 - id
		}
		if c.Running(id) {
			if r := <-c.Start(id, put); !r.Redirect && r.Error == nil {
				return
			}
		}
		time.Sleep(5 * time.Millisecond)
	}
	c.T.Errorf("%s took no write", key)
}

// Bug 3102
func TestFailoverWaitsBehindNoEntriesForASlowFollower(t *testing.T) {
	for name, holder := range map[string]wire.StoreID{"a follower is lost": 1, "the holder is lost": 4} {
		t.Run(name, func(t *testing.T) {
			besideASlowFollower(t, holder, func(c *Cluster, slowest func() time.Duration) {
				require.Less(c.T, slowest(), 50*time.Millisecond)
				c.Crash(4)
				time.Sleep(8 * time.Second)
				took := slowest()
				c.T.Log("the slowest write took", took)
				require.Less(c.T, took, time.Second)
				for i := range fewRanges {
					began := time.Now()
					putAtSoundStore(c, busyKey(i))
					require.Less(c.T, time.Since(began), 500*time.Millisecond)
				}
			})
		})
	}
}

func countsAsCurrent(c *Cluster, follower wire.StoreID) (ranges int) {
	for _, r := range c.Store(1).Ranges() {
		if r.Held && slices.Contains(r.Current, follower) && string(r.Route.Range.Start) >= string(Key(busyKey(0))) {
			ranges++
		}
	}
	return ranges
}

// R10, R11
func TestRationedFollowerIsCurrentOnlyWhileItKeepsUpAndNeedsNoCopy(t *testing.T) {
	besideASlowFollower(t, 1, func(c *Cluster, _ func() time.Duration) {
		require.Equal(c.T, busyRanges, countsAsCurrent(c, 3))
		var copies, appends atomic.Int64
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			if to == 3 && m.Type == Snapshot {
				copies.Add(1)
			} else if to == 3 && raftpb.MessageType(m.Type) == raftpb.MsgApp {
				appends.Add(1)
			}
			return true
		})
		c.Throttle(3, 100*time.Millisecond)
		time.Sleep(15 * time.Second)
		require.Less(c.T, countsAsCurrent(c, 3), busyRanges/2)
		require.Less(c.T, appends.Load(), int64(300), "it has had the time for 150")

		c.Throttle(3, 0)
		time.Sleep(5 * time.Second)
		require.Equal(c.T, busyRanges, countsAsCurrent(c, 3))
		require.Zero(c.T, copies.Load())
	})
}

func TestRangesChangeTheirShapeBesideARationedFollower(t *testing.T) {
	besideASlowFollower(t, 1, func(c *Cluster, _ func() time.Duration) {
		began := time.Now()
		c.Split(busyKey(20) + "/a")
		c.Must(c.Merge(busyKey(30)))
		c.ChangeReplicas(busyKey(40), 4, 2)
		c.ChangeReplicas(busyKey(41), 0, 2)
		c.ChangeReplicas(busyKey(42), 4, 3)
		c.Transfer(busyKey(1), 4)
		require.Less(c.T, time.Since(began), 10*time.Second)
	})
}

// The candidate used to give each vote up before it could come.
func TestCandidateAwaitsTheVoteOfAStoreThatStandsStill(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("a", "v"))
		c.SetLate(3, 80*time.Millisecond)
		time.Sleep(time.Second)
		term := c.Route("a").Term
		c.Lag(3, 250*time.Millisecond)
		c.Crash(1)
		time.Sleep(5 * time.Second)
		require.Equal(c.T, term+1, c.Route("a").Term)
	})
}
