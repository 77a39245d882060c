package consensus

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// world is one range's groups on real logs. Nothing is delivered or synced until a test says so, and every
// poll checks Raft's safety properties.
type world struct {
	t       *testing.T
	members []*member
	mail    []*wire.RangeMessage
	// leaders has each term's leader, by serial number and restart.
	leaders map[uint64][2]int
	// chosen has each committed entry's term and data.
	chosen   map[uint64]string
	proposed uint64
}

type member struct {
	*Group
	w        *world
	serial   uint32
	restarts int
	fs       *vfs.MemFS
	machine  command.Machine
	held     []Held
	// durable has the term of each entry that the last sync covered.
	durable map[uint64]uint64
}

func newWorld(t *testing.T, size int) *world {
	w := openWorld(t, size)
	t.Cleanup(w.close)
	return w
}

func openWorld(t *testing.T, size int) *world {
	w := &world{t: t, leaders: map[uint64][2]int{}, chosen: map[uint64]string{}}
	for i := range size {
		w.members = append(w.members, &member{w: w, serial: uint32(i + 1), fs: vfs.NewCrashableMem()})
	}
	for _, m := range w.members {
		m.open()
	}
	return w
}

func (w *world) close() {
	for _, m := range w.members {
		require.NoError(w.t, m.shared.Close())
	}
}

// open starts the member as one whose engine has lost all that it applied.
func (m *member) open() {
	d := &wire.Descriptor{Id: 1}
	for _, other := range m.w.members {
		d.Replicas = append(d.Replicas, &wire.Replica{Store: other.serial, Serial: other.serial})
	}
	log, err := raftlog.Open(raftlog.Options{FS: m.fs, Dir: "log", SegmentBytes: 64 << 10})
	require.NoError(m.w.t, err)
	m.machine, m.held = command.NewMachine(&command.State{Range: d}, 0), nil
	m.Group, err = Open(log, raftlog.GroupID{Range: 1, Serial: m.serial}, &m.machine)
	require.NoError(m.w.t, err)
	m.sync()
}

func (m *member) crash() {
	m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(m.w.t, m.shared.Close())
	m.restarts++
	m.open()
}

func (m *member) sync() {
	synced := make(chan struct{})
	m.shared.Append(nil, func() { close(synced) })
	<-synced
	m.durable = map[uint64]uint64{}
	for i := m.log.Base().Index + 1; i <= m.log.LastIndex(); i++ {
		m.durable[i], _ = m.log.Term(i)
	}
	for i := range m.held {
		m.Stored(&m.held[i], func(message *wire.RangeMessage) { m.w.mail = append(m.w.mail, message) })
	}
	m.held = nil
	m.poll(false)
}

func (m *member) poll(prompt bool) {
	w := m.w
	for out, more := new(Output), true; more; {
		m.Poll(out, prompt)
		if status := m.Status(); status.Leads {
			self := [2]int{int(m.serial), m.restarts}
			if earlier, ok := w.leaders[status.Term]; ok {
				require.Equal(w.t, earlier, self, "term %d has two leaders", status.Term)
			}
			w.leaders[status.Term] = self
		}
		if w.mail = append(w.mail, out.Messages...); !out.Held.Empty() {
			m.held = append(m.held, out.Held)
		}
		for _, e := range out.Committed {
			require.Equal(w.t, m.machine.Progress.Index+1, e.Index, "entries apply in order")
			m.machine.Progress.Index, m.machine.Progress.Term = e.Index, e.Term
			w.choose(e.Index, e.Term, e.Data)
		}
		if more = out.RoleChanged || len(out.Committed) > 0; len(out.Committed) > 0 {
			m.Applied(slices.Clone(out.Committed))
		}
	}
}

func (w *world) choose(index, term uint64, data []byte) {
	entry := fmt.Sprintf("%d %x", term, data)
	if earlier, ok := w.chosen[index]; ok {
		require.Equal(w.t, earlier, entry, "two entries were committed at index %d", index)
	}
	w.chosen[index] = entry
	copies := 0
	for _, m := range w.members {
		if m.durable[index] == term {
			copies++
		}
	}
	require.Greater(w.t, 2*copies, len(w.members), "entry %d was committed before a majority had synced it", index)
}

// takesProposals is false for a leader that is handing off.
func (m *member) takesProposals() bool {
	return m.Status().Leads && (m.node == nil || m.node.BasicStatus().LeadTransferee == 0)
}

func (m *member) propose() {
	m.w.proposed++
	require.True(m.w.t, m.Propose(&command.Command{Sequence: m.w.proposed}))
	m.poll(false)
}

func (w *world) deliver(message *wire.RangeMessage) {
	if message.To == 0 {
		return // the answer to learnCommit
	}
	to := w.members[message.To-1]
	to.Step(message.CloneVT())
	to.poll(false)
}

// flow delivers messages, save those that are lost, and syncs, until nothing is left to do.
func (w *world) flow(lost func(*wire.RangeMessage) bool) (delivered int) {
	for len(w.mail) > 0 || slices.ContainsFunc(w.members, func(m *member) bool { return len(m.held) > 0 }) {
		delivered += w.deliverAll(lost)
		for _, m := range w.members {
			m.sync()
		}
	}
	return delivered
}

func (w *world) deliverAll(lost func(*wire.RangeMessage) bool) (delivered int) {
	for ; len(w.mail) > 0; w.mail = w.mail[1:] {
		if lost == nil || !lost(w.mail[0]) {
			w.deliver(w.mail[0])
			delivered++
		}
	}
	return delivered
}

// elect makes a member the leader of a steady group.
func (w *world) elect(m *member) {
	m.Campaign()
	m.poll(true)
	w.flow(nil)
	w.requireSteadyUnder(m)
}

func (w *world) requireSteadyUnder(leader *member) {
	require.True(w.t, leader.Status().Leads)
	leader.propose()
	w.flow(nil)
	leader.Announce()
	leader.poll(false)
	w.flow(nil)
	for _, m := range w.members {
		m.poll(false)
		require.True(w.t, m.Steady(), "member %d", m.serial)
		require.Equal(w.t, leader.log.LastIndex(), m.machine.Progress.Index, "member %d", m.serial)
	}
}
