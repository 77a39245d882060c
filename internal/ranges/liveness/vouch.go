package liveness

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// A store that is stopped beside a silent peer would restart in doubt, and its ranges would wait for that peer (R6).
// So its last write names a voucher, one store that must check the disk before any later run takes part in a range.
// Every run from that disk which could have forgotten something is then known to the voucher. If the voucher passes
// the very next run, there was no other.
//
// That counts only once the run knows that the silent peer was not recovered without them. A recovery stops every node, so it takes a
// peer that has stayed up since the stop, or a vigil that reaches back to it.

// rollTime is how long a store that is about to stop waits to hear from its peers, and lateRollTime how long for those that are only slow.
const rollTime, lateRollTime = Tick, Period

var probeResumed = probe.New("restart_vouched_for_by_voucher")

// vouching is a store's own side of R6.
type vouching struct {
	// voucher has yet to check this incarnation. It may be nil.
	voucher *peer
	// named says that the last run named the voucher, and passed that the voucher has since passed this one.
	named, passed bool
	// resumed says that there has also been no recovery.
	resumed bool
	// replicas has what that stop said of each range. It never changes.
	replicas map[uint64]*wire.StoppedReplica
	// atStop has the peers' incarnations at the stop, if named.
	atStop map[wire.StoreID]uint64
	// duties are the seals that bound that run.
	duties []*wire.Seal
	fate   func(wire.StoreID) Fate
	past   func(wire.StoreID) Past
}

// Fate is what the cluster has decided about a store.
type Fate uint8

// A store that is no Member never returns.
const (
	Member Fate = iota
	// Removed is a store that gave up its replicas first.
	Removed
	// Lost is a store that was replaced or abandoned, with whatever it held.
	Lost
)

func (v *vouching) voucherID() wire.StoreID {
	if v.voucher == nil {
		return 0
	}
	return v.voucher.id
}

// passedBy takes note of a peer that has checked and stored this incarnation.
func (m *machine) passedBy(p *peer) {
	v := &m.vouching
	if p == v.voucher {
		v.voucher, v.passed, m.out.changed = nil, v.named, true
	}
	if v.passed && !v.resumed && (p.seen.incarnation == v.atStop[p.id] || m.vigil.first[m.self.id] < starts(m.incarnation)) {
		probeResumed.Hit()
		v.resumed, m.out.changed = true, true
	}
}

func (m *machine) learnFates() {
	v := &m.vouching
	if v.fate == nil {
		return
	}
	// What came with the news of a loss must be published before it: it is read later, and a change holds the fates back for a tick.
	fates := make([]Fate, len(m.peers))
	for i, p := range m.peers {
		fates[i] = v.fate(p.id)
	}
	changed := m.weighPast(m.self)
	for _, p := range m.peers {
		changed = m.weighPast(p) || changed
	}
	if changed {
		return
	}
	for i, p := range m.peers {
		fate := fates[i]
		if fate == Lost && !p.lost {
			p.lost = true
			m.touch(p, true)
		}
		if fate != Member && p == v.voucher {
			v.voucher, m.out.changed = nil, true
		}
	}
}

// callRoll asks all peers for an answer at once.
func (m *machine) callRoll(now instant) {
	m.idle = false
	for _, p := range m.peers {
		if p.wanted {
			m.ask(now, p)
		}
	}
}

// roll returns the peers that have answered a request from since or later, and whether some other has not.
func (m *machine) roll(since time.Duration) (present []wire.StoreID, incomplete bool) {
	for _, p := range m.peers {
		switch {
		case !p.wanted || p.lost:
		case p.session.answered && p.session.lastAnswered >= since:
			present = append(present, p.id)
		default:
			incomplete = true
		}
	}
	return present, incomplete
}

// late reports whether a peer that has not answered the roll has been heard since it was called, and so is only slow.
func (m *machine) late(since time.Duration) bool {
	return slices.ContainsFunc(m.peers, func(p *peer) bool {
		return p.wanted && p.session.answered && p.session.lastAnswered < since && p.session.receivedAt > since
	})
}

// CallRoll is for a store that is about to stop. It returns the peers that answer and, if another is silent, one of them as the voucher.
func (t *Table) CallRoll() (present []wire.StoreID, voucher wire.StoreID) {
	began := t.Mono()
	t.step(t.machine.callRoll)
	for {
		var incomplete, late bool
		t.step(func(instant) {
			present, incomplete = t.machine.roll(began)
			late = t.machine.late(began)
		})
		switch {
		case !incomplete:
			return present, 0
		case t.Mono() <= began+rollTime, late && t.Mono() <= began+lateRollTime:
			time.Sleep(time.Millisecond)
		case len(present) == 0:
			return nil, 0
		default:
			return present, present[len(present)-1]
		}
	}
}

// Voucher returns the store that must check this one before all its replicas take part in their ranges, or zero.
func (t *Table) Voucher() wire.StoreID { return t.voucher.Load() }

// Resumed reports whether the voucher has found the disk just as the last run left it.
func (t *Table) Resumed() bool { return t.resumed.Load() }

// Inquiring reports whether the node has yet to ask all those that could know of more voters than its disk does.
func (t *Table) Inquiring() bool { return t.inquiring.Load() }

// EndInquiry says that all have been asked. It does nothing if one of them has shown that the disk is old.
func (t *Table) EndInquiry() {
	t.step(func(instant) {
		if !t.machine.stale {
			t.inquiring.Store(false)
			t.machine.out.changed = true
		}
	})
}

// Excuse keeps replicas from waiting for stores that can never return, now or later. past may be nil. Neither may call the table.
func (t *Table) Excuse(fate func(wire.StoreID) Fate, past func(wire.StoreID) Past) {
	t.step(func(instant) { t.machine.vouching.fate, t.machine.vouching.past = fate, past })
}
