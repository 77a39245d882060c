package liveness

import (
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/clustertime"
)

const (
	// identityNote holds the incarnation and lineage, and is written once a start.
	identityNote = "liveness/identity"
	// promisesNote holds the bound and the peers' positions, and is written every tick.
	promisesNote = "liveness/promises"
	// startsNote holds the known starts of other stores, and is written when they change.
	startsNote  = "liveness/starts"
	noteVersion = 1
)

type note struct {
	name  string
	value []byte
}

// A write is a note on its way to the disk.
type write struct {
	began time.Duration
	tick  bool
	// meets holds the new sessions that the note records.
	meets map[*peer]*seenPosition
	// learnt is as in knownStarts.
	learnt uint64
}

func readNote(read func(name string) []byte, name string) (*wire.LivenessNote, error) {
	n, value := &wire.LivenessNote{}, read(name)
	if value == nil {
		return n, nil
	}
	if err := n.UnmarshalVT(value); err != nil {
		return nil, api.Errorf(api.Code_DAMAGED, "the log's note %q is malformed: %v", name, err)
	}
	if n.Version != noteVersion {
		return nil, api.Errorf(api.Code_REFUSED,
			"the log's note %q has version %d, but this release reads version %d: run the release that wrote it", name, n.Version, noteVersion)
	}
	return n, nil
}

func encodeNote(n *wire.LivenessNote) []byte {
	n.Version = noteVersion
	value, _ := n.MarshalVT() // cannot fail
	return value
}

func (m *machine) writeNote(name string, n *wire.LivenessNote) {
	m.out.notes = append(m.out.notes, note{name, encodeNote(n)})
}

// newMachine begins the next incarnation of a disk that holds these notes and ends at position.
// Its monotonic clock starts at zero.
func newMachine(self wire.StoreID, read func(name string) []byte, position uint64, random uint32) (*machine, error) {
	identity, err := readNote(read, identityNote)
	if err != nil {
		return nil, err
	}
	promises, err := readNote(read, promisesNote)
	if err != nil {
		return nil, err
	}
	known, err := readNote(read, startsNote)
	if err != nil {
		return nil, err
	}
	m := &machine{
		incarnation: newIncarnation(identity.Incarnation, random),
		lineage:     &wire.Lineage{},
		checked:     promises.Checked,
		byID:        map[wire.StoreID]*peer{},
		settled:     identity.Incarnation == 0,
		starts:      newKnownStarts(known.Starts),
	}
	m.time = clustertime.NewKeeper(self, timedStore{m}, clustertime.Kept{Bound: promises.Bound, Absent: promises.Absent})
	if identity.Incarnation != 0 {
		ends := append(identity.Lineage.GetEnds(), &wire.LogPosition{Incarnation: identity.Incarnation, Position: position})
		m.lineage.Ends = trimLineage(ends, m.checked)
	}
	m.vigil.first = map[wire.StoreID]uint64{self: starts(m.incarnation)}
	m.self, m.peers = m.peer(self), nil
	// Epochs begin with the count of starts, so they keep rising across restarts.
	m.lastEpoch = starts(m.incarnation) << 32
	m.self.support.epoch = m.lastEpoch
	m.self.session = session{stored: true, answered: true}
	m.notePromise(m.self, promises.Promise)
	for _, k := range promises.Peers {
		m.peer(k.Store).seen = newSeenPosition(k.Incarnation, k.Position)
	}
	if promises.Voucher != 0 {
		m.vouching = vouching{voucher: m.peer(promises.Voucher), named: promises.Stopped == identity.Incarnation, duties: promises.Duties}
		m.vouching.replicas, m.vouching.atStop = promises.Replicas, map[wire.StoreID]uint64{}
	}
	if m.vouching.named {
		for _, k := range promises.Peers {
			m.vouching.atStop[k.Store] = k.Incarnation
		}
	}
	m.writeNote(identityNote, &wire.LivenessNote{Incarnation: m.incarnation, Lineage: m.lineage})
	return m, nil
}

// flush starts a write if one is called for and none is in flight.
func (m *machine) flush(now instant) {
	if m.writing != nil || m.stale || (!m.tickDue && !m.dirty) {
		return
	}
	m.writing = &write{began: now.mono, tick: m.tickDue, meets: map[*peer]*seenPosition{}, learnt: m.starts.learnt}
	m.tickDue, m.dirty = false, false
	m.time.BeginWrite(now.clocks())
	for _, p := range m.peers {
		if p.session.open && !p.session.stored {
			m.writing.meets[p] = p.seen
		}
	}
	m.noteChecks()
	m.writeNote(promisesNote, m.promises())
}

func (m *machine) promises() *wire.LivenessNote {
	kept := m.time.Kept()
	n := &wire.LivenessNote{Bound: kept.Bound, Absent: kept.Absent, Checked: m.checked, Voucher: m.vouching.voucherID(), Promise: m.self.promise}
	if n.Voucher != 0 {
		n.Replicas = m.vouching.replicas
	}
	for _, p := range m.peers {
		if p.seen != nil {
			n.Peers = append(n.Peers, &wire.PeerPosition{Store: p.id, Incarnation: p.seen.incarnation, Position: p.seen.position.Load()})
		}
	}
	return n
}

// synced tells the machine that the write in flight is durable.
func (m *machine) synced(now instant) {
	w := m.writing
	m.writing = nil
	if m.stale {
		return
	}
	m.started, m.written, m.starts.stored = true, w.began, w.learnt
	m.time.Synced()
	m.vitals.writeTime = now.mono - w.began
	m.supportSelf(now, w.began)
	for _, p := range m.peers {
		if p.askDue || (w.tick && p.active(now)) {
			m.request(now, p)
		}
		s := &p.session
		met := s.open && w.meets[p] == p.seen
		if met {
			s.stored = true
			m.touch(p, true)
		}
		if s.stored && (met || s.awaits != 0) && s.awaits <= w.learnt && !s.request.Probe {
			s.awaits = 0
			m.answer(now, p)
		}
	}
	m.flush(now)
}

// StorePositions adds the peers' positions to the log now, where they would otherwise wait for the next tick.
func (t *Table) StorePositions() {
	t.mu.Lock()
	defer t.mu.Unlock()
	select {
	case <-t.closing:
		return
	default:
	}
	if !t.machine.stale {
		t.machine.writeNote(promisesNote, t.machine.promises())
		t.cfg.Disk.SetNote(promisesNote, t.machine.takeOutput().notes[0].value, nil)
	}
}
