package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
)

func (s stage) putAtFirst() (hlc.Timestamp, error) {
	return s.node(1).process.node.KV().Put(s.within(10*time.Second), keys.User([]byte("k")), nil)
}

// The three are a minority of the cluster, but all of the nodes that they share ranges with.
func TestThreeClocksAheadOfSevenThatShareRangesWithNoOtherLeaveNothingBehind(t *testing.T) {
	onStage(t, 3, func(s stage) {
		others := s.addBareNodes(4)
		for _, n := range others {
			s.node(n).crash()
		}
		for _, m := range s.machines[:3] {
			m.crash()
			m.skew.Store(int64(2 * time.Hour))
		}
		for _, m := range s.machines[:3] {
			m.start(0)
		}
		time.Sleep(70 * time.Second)
		now, err := s.node(1).process.node.KV().Router().Now(s.within(2 * time.Second))
		require.Error(t, err, "it says that it is %s", hlc.Format(now))
		for _, n := range others {
			s.node(n).start(0)
		}
		s.jump(2*time.Hour, 15*time.Second, 1, 2, 3)
		for _, n := range others {
			require.NoError(t, s.db.Undrain(s.within(patience), n))
		}
		s.requireServed("k")
		s.powerCut()
		s.requireServed("k")
		at, err := s.putAtFirst()
		require.NoError(t, err)
		require.WithinDuration(t, time.Now(), hlc.Time(at), time.Second)
	})
}

// largeMinority returns seven of the nodes, which are most of the twelve that the first goes by while nothing is in doubt.
func (s stage) largeMinority() []int {
	const golden = 0x9e3779b9 // as in the ring of referees
	var bare []int
	for n := 4; n <= len(s.machines); n++ {
		bare = append(bare, n)
	}
	slices.SortFunc(bare, func(a, b int) int { return cmp.Compare(uint32(a-1)*golden, uint32(b-1)*golden) })
	return append([]int{1, 2, 3}, bare[:4]...)
}

// requireRightTime fails if anything is left of a time in the future.
func (s stage) requireRightTime() {
	s.powerCut()
	time.Sleep(5 * time.Second)
	at, err := s.putAtFirst()
	require.NoError(s.t, err)
	require.WithinDuration(s.t, time.Now(), hlc.Time(at), time.Second)
}

func TestSevenClocksOfFifteenThatJumpAheadLeaveNothingBehind(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.addBareNodes(12)
		s.jump(2*time.Hour, 20*time.Second, s.largeMinority()...)
		s.requireRightTime()
	})
}

func TestSevenClocksAheadOfFifteenThatStartFirstLeaveNothingBehind(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.addBareNodes(12)
		wrong := s.largeMinority()
		for _, m := range s.machines {
			m.crash()
		}
		for _, n := range wrong {
			s.node(n).skew.Store(int64(2 * time.Hour))
			s.node(n).start(0)
		}
		time.Sleep(15 * time.Second)
		now, err := s.node(1).process.node.KV().Router().Now(s.within(2 * time.Second))
		require.Error(t, err, "it says that it is %s", hlc.Format(now))
		for i, m := range s.machines {
			if !slices.Contains(wrong, i+1) {
				m.start(0)
			}
		}
		s.jump(2*time.Hour, 15*time.Second, wrong...)
		s.requireRightTime()
	})
}

// The third node's saved table has three members, and the second's word comes before any gossip.
func TestTwoClocksAheadOfSevenLeaveNothingBehindThoughOneMissedTheGrowth(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.node(3).crash()
		s.addBareNodes(4)
		s.node(2).skew.Store(int64(2 * time.Hour))
		s.node(3).skew.Store(int64(2 * time.Hour))
		time.Sleep(2 * time.Second)
		open := s.cutOffTogether([]int{2, 3})
		s.node(3).start(0)
		time.Sleep(time.Second)
		open()
		s.jump(2*time.Hour, 5*time.Second, 2, 3)
		s.requireRightTime()
	})
}

// startThreeAhead cuts the power of seven nodes. The three with replicas are back first, with wrong clocks, and some with no table of members.
func (s stage) startThreeAhead(forgetful ...int) {
	others := s.addBareNodes(4)
	for _, m := range s.machines {
		m.crash()
	}
	for _, n := range forgetful {
		require.NoError(s.t, s.node(n).disk.Remove(storeDir+"/data/members"))
	}
	for _, m := range s.machines[:3] {
		m.skew.Store(int64(2 * time.Hour))
		m.start(0)
	}
	time.Sleep(15 * time.Second)
	for _, n := range others {
		s.node(n).start(0)
	}
	s.jump(2*time.Hour, 5*time.Second, 1, 2, 3)
}

func TestThreeClocksAheadOfSevenLeaveNothingBehindThoughOneHasNoTableOfMembers(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.startThreeAhead(1)
		s.requireRightTime()
	})
}

func TestThreeClocksAheadOfSevenLeaveNothingBehindThoughNoneHasATableOfMembers(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.startThreeAhead(1, 2, 3)
		s.requireRightTime()
	})
}

// A founder of the last release keeps the cluster at its version.
func TestThreeClocksAheadOfSevenLeaveNothingBehindDuringAnUpgrade(t *testing.T) {
	old := func(s stage) { s.node(1).speaks = protocol.Versions{Oldest: protocol.Oldest, Newest: protocol.Oldest} }
	onPreparedStage(t, 3, old, func(s stage) {
		s.addBareNodes(4)
		s.jump(2*time.Hour, 20*time.Second, 1, 2, 3)
		s.requireRightTime()
	})
}

// addBareNodes adds members that get no replicas, since they are drained.
func (s stage) addBareNodes(n int) (added []int) {
	for range n {
		m := s.addMachine()
		m.start(0)
		added = append(added, len(s.machines))
		for m.process.node.Store() == 0 {
			time.Sleep(time.Millisecond)
		}
		open := s.network.block(s.pathsOf(m))
		_ = s.db.Drain(s.within(5*time.Second), len(s.machines)) // The order stands, though the node cannot confirm it.
		open()
	}
	time.Sleep(5 * time.Second)
	for _, node := range added {
		require.Zero(s.t, s.status().Nodes[node-1].Replicas)
	}
	return added
}

func TestWrongClockOfANodeWithNoReplicasIsNoticed(t *testing.T) {
	onStage(t, 3, func(s stage) {
		bare := s.addBareNodes(1)[0]
		for _, skew := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
			s.node(bare).skew.Store(int64(skew))
			time.Sleep(3 * time.Second)
			s.requireProblem("Node 4's clock is too far")
			require.WithinDuration(t, time.Now(), hlc.Time(s.node(bare).process.node.KV().Router().Time()), time.Second)
			s.jump(0, 0, bare)
			require.False(t, s.status().Nodes[bare-1].ClockBad)
		}
	})
}

// restartAfter keeps the first three nodes off for a while.
func (s stage) restartAfter(downtime time.Duration) {
	for _, m := range s.machines[:3] {
		m.crash()
	}
	time.Sleep(downtime)
	for _, m := range s.machines[:3] {
		m.start(0)
	}
}

// Half of the members die, some at a time, and nobody removes them.
func TestRestartWaitsForNoRefereeThatIsLongDead(t *testing.T) {
	onStage(t, 3, func(s stage) {
		for dying := range slices.Chunk(s.addBareNodes(3), 2) {
			for _, n := range dying {
				s.node(n).crash()
			}
			time.Sleep(65 * time.Second)
		}
		s.restartAfter(time.Hour)
		_, err := s.putAtFirst()
		require.NoError(t, err)
	})
}

func TestRestartBesideAbsentRefereesIsNamedAndEndsWithAnAbandonment(t *testing.T) {
	onStage(t, 3, func(s stage) {
		for _, n := range s.addBareNodes(3) {
			s.node(n).crash()
		}
		s.restartAfter(time.Hour)
		time.Sleep(10 * time.Second)
		s.requireProblem("clock is not confirmed[^']*'waybill node abandon [456]'")
		require.NoError(t, s.db.Abandon(s.within(patience), 6))
		_, err := s.putAtFirst()
		require.NoError(t, err)
	})
}

// The node with no replicas never saw the time that the others have been set back from.
func TestNowCoversCommitsAtANodeWithNoReplicasThatMissedTheStepBack(t *testing.T) {
	onStage(t, 3, func(s stage) {
		bare := s.node(s.addBareNodes(1)[0])
		s.terminate(bare)
		for _, m := range s.machines[:3] {
			m.skew.Store(int64(time.Minute))
		}
		time.Sleep(15 * time.Second)
		committed, err := s.putAtFirst()
		require.NoError(t, err)
		for _, m := range s.machines[:3] {
			m.skew.Store(0)
		}
		s.restartAfter(0)
		bare.start(0)
		time.Sleep(5 * time.Second)
		now, err := bare.process.node.KV().Router().Now(s.within(2 * patience))
		require.NoError(t, err)
		require.GreaterOrEqual(t, now, committed)
	})
}
