package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireExit fails unless a process that is outdone exits for the given reason.
func (s stage) requireExit(m *machine, reason string) {
	s.t.Helper()
	select {
	case <-m.process.node.Done():
		require.ErrorContains(s.t, m.process.node.Close(), reason)
	case <-time.After(10 * time.Second):
		s.t.Fatalf("%s still runs, as store %d", m.address, m.process.node.Store())
	}
}

// R4: the copy cannot ask its original, and the peers go over to it.
func TestOriginalStopsOnceItsCopyHasTakenOver(t *testing.T) {
	onStage(t, 3, func(s stage) {
		original, twin := s.node(3), s.addMachine()
		original.process.outdone.Store(true)
		open := s.network.block(s.pathsOf(original))
		time.Sleep(5 * time.Second)
		twin.disk = original.copyDisk(s.dice)
		twin.start(0)
		require.NoError(t, await(twin.process.node.Ready))
		open()
		s.requireExit(original, "node 3 is still running at "+string(twin.address))
		time.Sleep(5 * time.Second)
		status := s.status()
		require.Empty(t, status.Problems)
		require.EqualValues(t, twin.address, status.Nodes[2].Address)
		require.Zero(t, status.Nodes[2].Life)
	})
}

// It shares no range, and so sends no heartbeat, yet its gossip would draw calls away from the copy.
func TestOriginalWithNoReplicasStopsOnceItsCopyHasTakenOver(t *testing.T) {
	onStage(t, 3, func(s stage) {
		original := s.addMachine()
		original.start(0)
		original.process.outdone.Store(true)
		for original.process.node.Store() == 0 {
			time.Sleep(time.Millisecond)
		}
		twin := s.addMachine()
		open := s.network.block(s.pathsOf(original))
		twin.disk = original.copyDisk(s.dice)
		twin.start(0)
		time.Sleep(10 * time.Second)
		require.NoError(t, await(func() error { return s.db.TransferLease(s.within(patience), []byte("k"), 4) }))
		open()
		s.requireExit(original, "node 4 is still running at "+string(twin.address))
	})
}

// The machine that node 3 has left boots before node 2 has met the new one, and reaches node 2 first.
func TestStoreThatWasLeftBehindIsNotAcceptedByANodeThatMissedTheMove(t *testing.T) {
	onStage(t, 3, func(s stage) {
		left, moved := s.node(3), s.addMachine()
		one, two := s.node(1).address, s.node(2).address
		left.crash()
		moved.disk = left.copyDisk(s.dice)
		open := s.network.block([]path{{two, moved.address}, {moved.address, two}, {one, left.address}, {left.address, one}})
		moved.start(0)
		time.Sleep(10 * time.Second)
		left.start(0)
		left.process.outdone.Store(true)
		time.Sleep(time.Second)
		open()
		s.requireExit(left, "node 3 is still running at "+string(moved.address))
		time.Sleep(5 * time.Second)
		status := s.status()
		require.Empty(t, status.Problems)
		require.Zero(t, status.Nodes[2].Life)
	})
}

// No peer has met either, so none can say which is the old one.
func TestOneOfTwoTwinsWithNoReplicasStops(t *testing.T) {
	onStage(t, 3, func(s stage) {
		original := s.addMachine()
		original.start(0)
		for original.process.node.Store() == 0 {
			time.Sleep(time.Millisecond)
		}
		twin := s.addMachine()
		open := s.network.block(s.pathsOf(original))
		require.NoError(t, s.db.Drain(s.within(patience), 4))
		twin.disk = original.copyDisk(s.dice)
		twin.start(0)
		original.process.outdone.Store(true)
		twin.process.outdone.Store(true)
		time.Sleep(10 * time.Second)
		open()
		time.Sleep(20 * time.Second)
		require.NotEqual(t, original.process.alive(), twin.process.alive(), "just one runs")
		require.NoError(t, s.db.Undrain(s.within(patience), 4))
		require.NoError(t, await(func() error { return s.db.TransferLease(s.within(patience), []byte("k"), 4) }))
		require.Zero(t, s.status().Nodes[3].Life)
	})
}
