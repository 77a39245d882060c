package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/crashfs"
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

// ghost leaves nodes 1 and 3 running with old replicas of a range whose third was on an earlier disk of node 2. The range
// went on without node 3, and node 1's disk is a copy from before then. Nodes 2 and 4 are down, and have the last write.
func (s stage) ghost() {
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

	s.node(1).crash()
	s.node(3).start(0)
	time.Sleep(1500 * time.Millisecond)
	s.node(2).crash()
	s.node(4).crash()
	s.node(1).disk = copied
	s.node(1).start(0)
	s.requireNoGhost()

	// What they know must outlast a restart, which also makes them forget the range's later routes.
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
		s.node(2).start(0)
		s.node(4).start(0)
		s.requireServed("other")
		value, err := s.db.Get(s.within(patience), []byte("k"))
		require.NoError(t, err)
		require.Equal(t, "new", string(value))
	})
}

func TestOldDiskAndLeftoverReplicaGoOnAtTheOperatorsWord(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.ghost()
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
