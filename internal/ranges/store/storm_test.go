package store_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/test/known"
)

func splitInto(c *Cluster, ranges int) {
	for i := range ranges {
		c.Split(fmt.Sprintf("%04d", i))
	}
	time.Sleep(2 * time.Second)
}

func unheld(c *Cluster, stores ...wire.StoreID) int {
	n := len(c.Store(stores[0]).Ranges())
	for _, id := range stores {
		for _, r := range c.Store(id).Ranges() {
			if r.Held {
				n--
			}
		}
	}
	return n
}

// Each message takes its sender so long that a round of them outlasts every timer of an election.
func TestStarvedStoresElectWithoutAStorm(t *testing.T) {
	const ranges, messageTime, mostMessages = 150, 20 * time.Millisecond, 80
	Run(t, 3, func(c *Cluster) {
		splitInto(c, ranges)
		var messages atomic.Int64
		c.SetFilter(func(_, _ wire.StoreID, _ *wire.RangeMessage) bool {
			messages.Add(1)
			time.Sleep(messageTime)
			return true
		})
		defer c.SetFilter(nil)
		c.Crash(1)
		for unheld(c, 2, 3) > 0 {
			require.Less(t, messages.Load(), int64(mostMessages*ranges), "%d ranges have no holder", unheld(c, 2, 3))
			time.Sleep(time.Second)
		}
		t.Logf("%d messages a range", messages.Load()/ranges)
	})
}

// slowestAfterDenseLoss writes to one range in so many as their holder is lost, with more elections to hold than the others'
// cores can in 3 s.
func slowestAfterDenseLoss(t *testing.T, oneIn int, messageTime time.Duration, split func(*Cluster, int)) (slowest time.Duration) {
	const ranges = 600
	Run(t, 3, func(c *Cluster) {
		split(c, ranges)
		c.SetFilter(func(_, _ wire.StoreID, _ *wire.RangeMessage) bool {
			time.Sleep(messageTime)
			return true
		})
		defer c.SetFilter(nil)
		lost := time.Now()
		c.Crash(1)
		var writes errgroup.Group
		for i := 0; i < ranges; i += oneIn {
			writes.Go(func() error {
				for id := wire.StoreID(2); time.Since(lost) < time.Minute; id = 5 - id {
					if r := <-c.Start(id, Put(fmt.Sprintf("%04d", i), "v")); !r.Redirect {
						return r.Err()
					}
					time.Sleep(50 * time.Millisecond)
				}
				return fmt.Errorf("range %d has no holder", i)
			})
		}
		require.NoError(t, writes.Wait())
		slowest = time.Since(lost)
		for ; unheld(c, 2, 3) > 0; time.Sleep(100 * time.Millisecond) {
			require.Less(t, time.Since(lost), 20*time.Second, "the ranges that nobody asks for")
		}
		t.Logf("the writes took %v, and all elections %v", slowest, time.Since(lost))
	})
	return slowest
}

func TestRangesThatRequestsWaitForElectFirst(t *testing.T) {
	require.Less(t, slowestAfterDenseLoss(t, 30, 500*time.Microsecond, splitInto), 3*time.Second)
}

// Each split is in the log of the range before, so waits for the leaders' repeats would add up over all of them.
func TestFollowerBehindManySplitsWaitsForNoRepeats(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		first := c.Route("0000").Range.Id
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool { return to != 2 || m.Range != first })
		for i := range 100 {
			c.Split(fmt.Sprintf("%04d", i))
		}
		var answered sync.Map
		c.SetFilter(func(from, to wire.StoreID, m *wire.RangeMessage) bool {
			if from == 2 && m.Kind != wire.RangeMessage_MISSING {
				answered.Store(m.Range, true)
			}
			_, heard := answered.Load(m.Range)
			return to != 2 || m.Range == first || heard
		})
		time.Sleep(2 * time.Second)
		require.Zero(c.T, len(c.Store(1).Ranges())-len(c.Store(2).Ranges()), "splits that store 2 lacks")
	})
}

func TestRangesElectSoonThoughAFollowerIsBehindTheirSplits(t *testing.T) {
	if known.Issue(t, "A failover takes over 3 s while a follower is behind many splits", `is not less than "3s"`) {
		return
	}
	missTheLast := func(c *Cluster, ranges int) {
		for i := range ranges {
			if i == ranges-100 {
				c.SetFilter(func(_, to wire.StoreID, _ *wire.RangeMessage) bool { return to != 2 })
			}
			c.Split(fmt.Sprintf("%04d", i))
		}
	}
	for range 6 { // Now and then one is just in time.
		require.Less(t, slowestAfterDenseLoss(t, 30, 500*time.Microsecond, missTheLast), 3*time.Second)
	}
}

func TestAllRangesOfADenseStoreServeWithinThreeSeconds(t *testing.T) {
	if known.Issue(t, "A failover takes over 3 s if requests wait for more ranges than the cores can elect", `is not less than "3s"`) {
		return
	}
	// This is too much work even for the four loops that a store has on a large machine.
	require.Less(t, slowestAfterDenseLoss(t, 1, time.Millisecond, splitInto), 3*time.Second)
}

// The quick store sees no delay of its own, and must still wait longer for the slow one.
func TestRangeElectsThoughItsOnlyOtherVoterTakesSecondsToAnswer(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Must(Put("m", "before"))
		c.Lag(3, 6*time.Second)
		c.Crash(1)
		time.Sleep(3 * time.Minute)
		require.Zero(t, unheld(c, 2, 3))
	})
}

func TestLeadersAskASlowFollowerEverLessOften(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		id := c.Route("m").Range.Id
		var messages atomic.Int64
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			if to == 3 && m.Range == id {
				messages.Add(1)
			}
			return to != 3
		})
		c.Crash(3)
		c.Restart(3)
		c.Must(Put("m", "v"))
		time.Sleep(10 * time.Second)
		messages.Store(0)
		time.Sleep(20 * time.Second)
		require.LessOrEqual(t, messages.Load(), int64(100), "at the first pace there would be 400 or more")

		c.SetFilter(nil)
		time.Sleep(3 * time.Second)
		c.Crash(2)
		c.Must(Put("m", "w"))
	})
}

func TestCutOffStoreAuditsFewReplicasAtATimeAndAllInTheEnd(t *testing.T) {
	const ranges = 60
	Run(t, 4, func(c *Cluster) {
		splitInto(c, ranges)
		c.Cut(3, true)
		before := c.Asks(3)
		time.Sleep(30 * time.Second)
		require.InDelta(t, 20, c.Asks(3)-before, 19)

		// It never hears that its replicas were replaced.
		for i := range ranges {
			c.ChangeReplicas(fmt.Sprintf("%04d", i), 4, 3)
		}
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return m.Kind != wire.RangeMessage_REMOVED })
		c.Cut(3, false)
		time.Sleep(3 * time.Minute)
		require.Len(t, c.Store(3).Ranges(), len(c.Store(1).Ranges())-ranges)
	})
}
