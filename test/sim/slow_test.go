package sim

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/test/known"
)

// slowestCommit returns the longest that a commit to two of the keys takes meanwhile. It makes 100 a second.
func (s stage) slowestCommit(keys []string, meanwhile func()) (slowest time.Duration) {
	var mu sync.Mutex
	var calls sync.WaitGroup
	key := func() []byte { return fmt.Appendf(nil, "%s/%d", keys[rand.IntN(len(keys))], rand.IntN(1000)) }
	stop := keepCalling(10*time.Millisecond, func(context.Context) {
		calls.Go(func() {
			began := time.Now()
			_, err := s.db.Exec(s.within(patience), waybill.NewTxn().Put(key(), nil).Put(key(), nil))
			assert.NoError(s.t, err)
			mu.Lock()
			defer mu.Unlock()
			slowest = max(slowest, time.Since(began))
		})
	})
	meanwhile()
	stop()
	calls.Wait()
	return slowest
}

func requireLeasesGoAndComeBack(t *testing.T, harm spell, named string) {
	onPreparedStage(t, 6, inThreeZones, func(s stage) {
		keys, aMoment := numbered(60), func() { time.Sleep(2 * time.Second) }
		s.deal(keys)
		s.slowestCommit(keys, aMoment)
		before := s.slowestCommit(keys, aMoment)
		require.Positive(t, s.status().Nodes[4].Leases)

		heal := harm(s.world, s.node(5))
		status := s.status()
		require.Contains(t, fmt.Sprint(status.Problems, status.Notes), named)
		for _, n := range status.Nodes {
			require.Equal(t, n.ID == 5, n.Slow, n.ID)
			require.Equal(t, n.ID == 5, n.Leases == 0, n.ID)
		}
		s.slowestCommit(keys, func() { time.Sleep(5 * time.Second) })
		require.Less(t, s.slowestCommit(keys, aMoment), 2*before)

		heal()
		s.slowestCommit(keys, func() { time.Sleep(30 * time.Second) })
		status = s.status()
		require.Empty(t, status.Problems)
		require.Positive(t, status.Nodes[4].Leases)
	})
}

func TestLeasesLeaveASlowLinkAndComeBack(t *testing.T) {
	requireLeasesGoAndComeBack(t, (*world).slowLink, "Node 5 is slow: its network")
}

func TestLeasesLeaveASlowDiskAndComeBack(t *testing.T) {
	requireLeasesGoAndComeBack(t, (*world).slowWrites, "Node 5 is slow: its disk")
}

func TestLeasesLeaveANodeThatKeepsCrashingAndComeBack(t *testing.T) {
	requireLeasesGoAndComeBack(t, (*world).flap, "Node 5 keeps failing")
}

func (s stage) holdersOf(keys []string) (nodes []int) {
	for _, key := range keys {
		nodes = append(nodes, s.rangeOf(key).Leaseholder)
	}
	return nodes
}

// slowEvenly slows all disks, and all links between zones, at once.
func (s stage) slowEvenly() (restore func()) {
	var between []path
	syncTimes := map[*machine]int64{}
	for _, m := range s.machines {
		syncTimes[m] = m.syncTime.Swap(int64(300 * time.Millisecond))
		for _, other := range s.machines {
			if m.zone != other.zone {
				between = append(between, path{m.address, other.address})
			}
		}
	}
	restoreLinks := s.network.slow(between, 100*time.Millisecond)
	return func() {
		restoreLinks()
		for m, syncTime := range syncTimes {
			m.syncTime.Store(syncTime)
		}
	}
}

func TestEvenlySlowClusterMovesNoLease(t *testing.T) {
	onPreparedStage(t, 6, inThreeZones, func(s stage) {
		keys := numbered(60)
		s.deal(keys)
		time.Sleep(time.Minute)
		before := s.holdersOf(keys)
		s.set("quick_failover", "off") // The next test has the default.
		time.Sleep(2 * time.Second)
		s.slowEvenly()
		time.Sleep(5 * time.Second)
		s.set("quick_failover", "on")
		time.Sleep(2 * time.Minute)
		require.Equal(t, before, s.holdersOf(keys))
	})
}

// Bug 2966. It depends on the moment of a slowdown, so the test goes on until one shows it.
func TestSuddenEvenSlowdownMovesNoLease(t *testing.T) {
	if known.Issue(t, "A sudden slowdown of all links can move leases", "the slowdown moved leases") {
		return
	}
	onPreparedStage(t, 6, func(s stage) { inThreeZones(s); s.limits.NoLevelling = true }, func(s stage) {
		keys := numbered(60)
		s.deal(keys)
		for slowdown := range 20 {
			time.Sleep(20 * time.Second) // Permits shrink again.
			before := s.holdersOf(keys)
			var restore func()
			s.slowestCommit(keys, func() {
				time.Sleep(time.Second)
				restore = s.slowEvenly()
				time.Sleep(3 * time.Second)
			})
			restore()
			require.True(t, slices.Equal(before, s.holdersOf(keys)), "the slowdown moved leases, after %d that did not", slowdown)
		}
	})
}

func TestDecommissionOfThreeNodesHoldsUpNoCommit(t *testing.T) {
	onPreparedStage(t, 9, inThreeZones, func(s stage) {
		keys := numbered(150)
		s.deal(keys)
		slowest := s.slowestCommit(keys, func() {
			time.Sleep(2 * time.Second)
			require.NoError(t, s.db.DecommissionAll(s.within(10*patience), []int{1, 5, 9}, func(int, string) {}))
			time.Sleep(5 * time.Second)
		})
		t.Log("the slowest commit took", slowest)
		require.Less(t, slowest, 200*time.Millisecond)
	})
}

func TestZoneFailsOverWithinThreeSecondsAndReturnsUnnoticed(t *testing.T) {
	onPreparedStage(t, 9, inThreeZones, func(s stage) {
		keys := numbered(300)
		s.deal(keys)
		aWhile := func() { time.Sleep(5 * time.Second) }
		s.slowestCommit(keys, aWhile)
		zone := []*machine{s.node(3), s.node(6), s.node(9)}
		for _, m := range zone {
			m.crash()
		}
		lost := s.slowestCommit(keys, aWhile)
		for _, m := range zone {
			m.start(0)
		}
		back := s.slowestCommit(keys, aWhile)
		t.Logf("the slowest commit took %v after the loss, and %v after the return", lost, back)
		require.Less(t, lost, 3*time.Second)
		require.Less(t, back, 500*time.Millisecond)
	})
}
