package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// Node 3 returns with replicas that were rebuilt without it, and whose other stores are node 1's and an earlier one of node 2.
func TestLeftoverReplicasDoNotKeepANodeFromBeingAbandoned(t *testing.T) {
	onStage(t, 3, func(s stage) {
		_, err := s.db.SetSetting(s.within(patience), "dead_after", "5s")
		require.NoError(t, err)
		s.node(3).crash()
		s.addMachine().start(0)
		time.Sleep(30 * time.Second)
		s.node(2).crash()
		s.node(2).disk = crashfs.New()
		s.node(2).start(0)
		time.Sleep(30 * time.Second)
		require.Equal(t, []int{1, 2, 4}, s.rangeOf("k").Replicas)

		for _, node := range []int{1, 2, 4} {
			s.node(node).crash()
		}
		for _, node := range []int{2, 3, 4} {
			s.node(node).start(0)
		}
		time.Sleep(10 * time.Second)
		s.requireProblem("waybill node abandon 1")
		require.NoError(t, s.db.Abandon(s.within(patience), 1))
		require.NoError(t, s.put("k"))
	})
}

// Nobody has those ranges any more, so no peer tells node 3 that its replicas were removed.
func TestLeftoversOfMergedRangesGoSoonAfterTheirNodeIsBack(t *testing.T) {
	onStage(t, 3, func(s stage) {
		const ranges = 120
		for i := range ranges {
			require.NoError(t, s.db.Split(s.within(patience), fmt.Appendf(nil, "k%03d", i)))
		}
		_, err := s.db.SetSetting(s.within(patience), "dead_after", "5s")
		require.NoError(t, err)
		time.Sleep(2 * time.Second)
		s.node(3).process.stop() // so that its engine has the splits
		s.node(3).crash()
		s.addMachine().start(0)
		time.Sleep(time.Minute)
		for range ranges - 1 {
			require.NoError(t, s.db.Merge(s.within(patience), []byte("k000")))
		}
		require.NoError(t, s.db.Drain(s.within(patience), 3)) // or copies of the merged range would push them out
		s.node(3).start(0)
		replicas := func(after time.Duration) int {
			time.Sleep(after)
			nodes, err := s.db.Nodes(s.within(patience))
			require.NoError(t, err)
			return nodes[2].Replicas
		}
		require.Greater(t, replicas(time.Second), ranges/2)
		require.Less(t, replicas(7*time.Second), 10)
		require.Empty(t, s.status().Problems)
	})
}

// ghost leaves nodes 1 and 3 running with old replicas of a range whose third was on an earlier disk of node 2. The range
// went on without node 3, and node 1's disk is a copy from before then. Nodes 2 and 4 are down, and have the last write.
func (s stage) ghost(beforeTheCrash ...func()) {
	_, err := s.db.SetSetting(s.within(patience), "dead_after", "5s")
	require.NoError(s.t, err)
	require.NoError(s.t, s.put("k"))
	s.node(3).crash()
	copied := s.node(1).copyDisk(s.dice)
	s.addMachine().start(0)
	time.Sleep(30 * time.Second)
	s.node(2).crash()
	s.node(2).disk = crashfs.New()
	s.node(2).start(0)
	time.Sleep(30 * time.Second)
	require.Equal(s.t, []int{1, 2, 4}, s.rangeOf("k").Replicas)
	_, err = s.db.Put(s.within(patience), []byte("k"), []byte("new"))
	require.NoError(s.t, err)
	require.NoError(s.t, s.db.Drain(s.within(patience), 3)) // or the balancer may give it new replicas as soon as it is back

	s.node(1).crash()
	s.node(3).start(0)
	time.Sleep(1500 * time.Millisecond)
	for _, do := range beforeTheCrash {
		do()
	}
	s.node(2).crash()
	s.node(4).crash()
	s.node(1).disk = copied
	s.node(1).start(0)
	s.requireNoGhost()
}

// restartGhost shows that what they know outlasts a restart, which also makes them forget the range's later routes.
func (s stage) restartGhost() {
	s.node(1).crash()
	s.node(3).crash()
	s.node(1).start(0)
	s.node(3).start(0)
	s.requireNoGhost()
}

func (s stage) requireNoGhost() {
	time.Sleep(10 * time.Second)
	value, err := s.readAfresh()
	require.Error(s.t, err, "it read %q", value)
	s.requireProblem("Ranges wait for node 2")
}

// readAfresh uses a client that knows no routes.
func (s stage) readAfresh() (string, error) {
	db, err := s.open(s.within(patience))
	require.NoError(s.t, err)
	defer db.Close()
	value, err := db.Get(s.within(10*time.Second), []byte("k"))
	return string(value), err
}

// R6.
func TestOldDiskAndLeftoverReplicaMakeNoMajority(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.ghost()
		s.restartGhost()
		s.node(2).start(0)
		s.node(4).start(0)
		require.NoError(t, s.db.Undrain(s.within(patience), 3))
		s.requireServed("other")
		value, err := s.db.Get(s.within(patience), []byte("k"))
		require.NoError(t, err)
		require.Equal(t, "new", string(value))
	})
}

func TestOldDiskAndLeftoverReplicaGoOnAtTheOperatorsWord(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.ghost()
		s.restartGhost()
		require.NoError(t, s.db.Abandon(s.within(patience), 2))
		value, err := s.readAfresh()
		require.NoError(t, err)
		require.Equal(t, "v", value)
	})
}

// Node 3 runs with its new disk, which has no replicas. Node 4, which got them, is gone.
func TestDisksThatGoBackToBeforeAThirdWasReplacedWaitForTheOperator(t *testing.T) {
	onStage(t, 3, func(s stage) {
		copies := []*crashfs.FS{s.node(1).copyDisk(s.dice), s.node(2).copyDisk(s.dice)}
		s.addMachine().start(0)
		time.Sleep(5 * time.Second)
		require.NoError(t, s.db.Drain(s.within(patience), 3))
		s.node(3).crash()
		s.node(3).disk = crashfs.New()
		s.node(3).start(0)
		time.Sleep(30 * time.Second)
		require.Equal(t, []int{1, 2, 4}, s.rangeOf("k").Replicas)
		s.node(4).crash()
		for i, copied := range copies {
			s.machines[i].crash()
			s.machines[i].disk = copied
		}
		for _, m := range s.machines[:2] {
			m.start(0)
		}
		time.Sleep(10 * time.Second)
		s.requireProblem("Ranges wait for node 3, which is running.*waybill node abandon 3")
		require.NoError(t, s.db.Abandon(s.within(patience), 3))
		require.NoError(t, s.put("k"))
		require.EqualValues(t, 1, s.status().Nodes[2].Life, "its present life goes on")
	})
}

// Nodes that know the later routes refuse the operator. So these hear them afterwards, as from a node that was cut off.
func TestRangeThatWentBackAtTheOperatorsWordIsFoundByThoseWhoKnewItsLaterRoutes(t *testing.T) {
	onStage(t, 3, func(s stage) {
		scan := func() {
			for _, err := range s.db.Scan(s.within(patience), waybill.Span{}) {
				require.NoError(t, err)
			}
		}
		var later []*wire.Route
		s.ghost(func() {
			for route, err := range s.node(4).process.node.KV().Router().Ranges(s.within(patience), keys.All) {
				require.NoError(t, err)
				later = append(later, &wire.Route{Range: route.Range, Holder: 4, Term: route.Term + 1000})
			}
		})
		s.restartGhost()
		require.NoError(t, s.db.Abandon(s.within(patience), 2))
		third := s.node(3).process.node.KV()
		third.Router().Learn(later...)
		require.NoError(t, s.db.Undrain(s.within(patience), 3))
		// Node 1 is in the later routes too, so a range is found while that serves it.
		_ = s.db.Drain(s.within(10*time.Second), 1) // It gives its leases away, but is still needed.
		for _, err := range third.Scan(s.within(patience), keys.All, kv.ScanOptions{}) {
			require.NoError(t, err)
		}
		scan()
		time.Sleep(10 * time.Second)
		known := third.Router().Cached(keys.User([]byte("k")), false)
		require.Nil(t, known.Range.ReplicaOn(4))
		require.NotEqualValues(t, 4, known.Holder)
	})
}

// briefGhost is ghost with a disk that runs for only a moment after its copy, in which the range moves on without node 3.
// It then leaves node 1 too, and node 2 loses its disk some time later. If deaf, nodes 4 and 5 do not hear node 1 meanwhile.
func (s stage) briefGhost(later time.Duration, deaf bool) {
	require.NoError(s.t, s.put("k"))
	k, router := keys.User([]byte("k")), s.node(2).process.node.KV().Router()
	s.place(func(d *wire.Descriptor) []wire.StoreID {
		if d.Span().Contains(k) {
			return []wire.StoreID{2, 1, 3}
		}
		return []wire.StoreID{2, 4, 5}
	})
	_, err := router.Do(s.within(patience), &wire.Request{Key: k, TransferLease: &wire.TransferLease{Store: 2}})
	require.NoError(s.t, err)
	require.NoError(s.t, s.put("k"))
	time.Sleep(20 * time.Millisecond) // All three have it.
	s.node(3).crash()
	if deaf {
		one, four, five := s.node(1).address, s.node(4).address, s.node(5).address
		defer s.network.block([]path{{one, four}, {one, five}, {four, one}, {five, one}})()
	}
	move := func(from, to wire.StoreID) {
		d, err := describe(s.within(patience), router, k)
		require.NoError(s.t, err)
		require.NoError(s.t, moveReplica(s.within(patience), router, d, to, from))
	}
	copied := s.node(1).copyDisk(s.dice)
	move(3, 4)
	s.node(1).crash()
	move(1, 5)
	_, err = s.db.Put(s.within(patience), []byte("k"), []byte("new"))
	require.NoError(s.t, err)

	time.Sleep(later)
	s.node(2).crash()
	s.node(2).disk = crashfs.New()
	s.node(2).start(0)
	time.Sleep(30 * time.Second)
	require.EqualValues(s.t, 1, s.status().Nodes[1].Life, "%v", s.status().Problems)
	for _, node := range []int{4, 5} {
		s.node(node).crash()
	}
	s.node(3).start(0)
	time.Sleep(1500 * time.Millisecond)
	s.node(2).crash()
	s.node(3).crash()
	s.node(1).disk = copied
	s.node(1).start(0)
	s.node(3).start(0)
	time.Sleep(time.Minute) // With most clocks away, they wait as long as they were down (T3).
	s.requireNoGhost()
}

func TestDiskThatRanForAMomentAfterItsCopyMakesNoMajorityWithALeftover(t *testing.T) {
	onStillStage(t, 5, func(s stage) { s.briefGhost(0, false) })
}

func TestDiskThatOnlyTheHolderHeardAfterItsCopyMakesNoMajorityWithALeftover(t *testing.T) {
	onStillStage(t, 5, func(s stage) { s.briefGhost(3*time.Second, true) })
}

func TestDiskThatOnlyALostDiskHeardAfterItsCopyMakesNoMajorityWithALeftover(t *testing.T) {
	onStillStage(t, 5, func(s stage) {
		s.briefGhost(0, true)
		s.restartGhost()
		for _, node := range []int{2, 4, 5} {
			s.node(node).start(0)
		}
		s.requireServed("other")
		value, err := s.readAfresh()
		require.NoError(t, err)
		require.Equal(t, "new", value)
	})
}
