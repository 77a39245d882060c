package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/test/known"
)

// grow adds two nodes to a cluster of one. It returns copies of the first node's disk from before that and from all through it.
// The key k has the value "old" in each, and another in the cluster.
func (s stage) grow() (copies []*crashfs.FS) {
	put := func(value string) {
		_, err := s.db.Put(s.within(patience), []byte("k"), []byte(value))
		require.NoError(s.t, err)
	}
	put("old")
	copies = append(copies, s.node(1).copyDisk(s.dice))
	for i := range 2 {
		s.addMachine().start(0)
		if i == 0 {
			s.relistFirst()
		}
		for pause := 10 * time.Millisecond; pause < 10*time.Second; pause *= 2 {
			time.Sleep(pause)
			copies = append(copies, s.node(1).copyDisk(s.dice))
		}
	}
	require.NoError(s.t, s.awaitHealth())
	put("acknowledged")
	return copies
}

// relistFirst restarts a cluster of one with a join list of all machines, so that it admits them.
func (s stage) relistFirst() {
	s.terminate(s.node(1))
	s.node(1).start(0)
	for ctx := s.within(patience); s.node(1).process.node.Ready() != nil; time.Sleep(time.Millisecond) {
		require.NoError(s.t, ctx.Err())
	}
}

// cutOffFirst parts the first node from the others, but not from clients.
func (s stage) cutOffFirst() (open func()) {
	return s.network.block(slices.DeleteFunc(s.pathsOf(s.node(1)), func(p path) bool { return p.from[0] == 'c' || p.to[0] == 'c' }))
}

// requireNoRead starts the first node from a copy, and fails if it reads k.
func (s stage) requireNoRead(copied *crashfs.FS) {
	first := s.node(1)
	first.crash()
	first.disk, first.mayRejoin = copied, true
	first.start(0)
	time.Sleep(10 * time.Second)
	row, err := first.process.node.KV().Get(s.within(5*time.Second), keys.User([]byte("k")), 0)
	require.Error(s.t, err, "it read %q", row.GetValue())
}

// P9: the disks are copied before and while the cluster grows, and put back out of reach of the nodes that have joined.
func TestCopyFromBeforeTheClusterGrewServesNothingOld(t *testing.T) {
	onStage(t, 1, func(s stage) {
		copies, open := s.grow(), s.cutOffFirst()
		for _, copied := range slices.Backward(copies) {
			s.requireNoRead(copied)
		}
		open()
		require.NoError(t, s.awaitHealth())
		value, err := s.db.Get(s.within(patience), []byte("k"))
		require.NoError(t, err)
		require.Equal(t, "acknowledged", string(value))
	})
}

// P9: its join list names only a machine that knows of no cluster, so the disk has only the members that it knows to ask.
func TestCopyThatKnowsAnotherMemberServesNothingOld(t *testing.T) {
	onStage(t, 1, func(s stage) {
		copies := s.grow()
		defer s.cutOffFirst()()
		stranger := s.addMachine()
		stranger.join = []string{string(stranger.address)}
		stranger.start(0)
		s.node(1).join = stranger.join
		tried := 0
		for _, copied := range copies {
			if saved, _ := member.Load(copied, storeDir+"/data/members"); len(saved.Members) > 1 {
				s.requireNoRead(copied)
				tried++
			}
		}
		require.Positive(t, tried)
	})
}

// U7
func TestLoneNodeWithNoJoinListDoesNotGrow(t *testing.T) {
	onStage(t, 1, func(s stage) {
		added := s.addMachine()
		added.start(0)
		time.Sleep(time.Minute)
		require.Zero(t, added.process.node.Store())
		require.Len(t, s.status().Nodes, 1)
	})
}

func TestCopyOfALoneNodeThatIsPutBackWithItsFlagsServesNothingOld(t *testing.T) {
	if known.Assumption(t, "A node's join list is not put back with its disk", `it read "`) {
		return
	}
	onStage(t, 1, func(s stage) {
		flags := s.endpoints()
		copies := s.grow()
		defer s.cutOffFirst()()
		s.node(1).join = flags
		s.requireNoRead(copies[0])
	})
}
