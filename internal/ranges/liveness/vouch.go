package liveness

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// A peer's check of a disk (R4) is worth only as much as the peer heard before the disk's store stopped.
// So a restarted store's replica counts toward its range's majority (R6) only if one of the other
// replicas is a witness, which heard the store to its end, or if all of them have checked it.

const (
	// missedTicks is how many of a store's last ticks a witness may have missed. They cover heartbeats
	// that were still queued when it stopped.
	missedTicks = 3
	// stallTime is how late a tick must be for a store to doubt that it heard all that its peers did.
	stallTime = 4 * Tick
)

var probeWitness = probe.New("restart_vouched_for_by_witness")

// vouching is a store's own side of R6.
type vouching struct {
	// ticks counts the disk's ticks, over all incarnations.
	ticks uint64
	// through is the count of starts of the last incarnation in which all replicas were vouched for. Each
	// start since then may have been from an old disk.
	through uint64
	// resumed is when the store's last stall ended.
	resumed time.Duration
	// gone, unless nil, reports whether a store can never return.
	gone func(wire.StoreID) bool
}

// A watch is what this incarnation has seen of a peer. It is never stored: a store that was down saw nothing.
type watch struct {
	// since is the peer's count of starts when the watch began, or zero. It has missed no stop since.
	since uint64
	// ticks is the peer's count as of its last request.
	ticks uint64
	// answered is when the last request that the peer answered was sent.
	answered time.Duration
	// lineage is that of the latest incarnation met, if it showed one.
	lineage *wire.Lineage
	// old says that the peer's latest start was from an old disk.
	old bool
}

// A verdict is what a peer has to say about this incarnation's disk.
type verdict uint8

const (
	unheard verdict = iota
	// excused: it will never say anything, because its own disk is old or gone.
	excused
	// passed: it remembers nothing that the disk lacks.
	passed
	// witnessed: the same, and it heard the store until each stop that is in doubt.
	witnessed
)

// awaited returns the stores that a replica on self waits for. Learners are asked too, because the old
// disk may date from just before one became a voter.
func awaited(d *wire.Descriptor, self wire.StoreID, verdictOf func(wire.StoreID) verdict) (stores []wire.StoreID) {
	for _, r := range d.Replicas {
		if r.Store == self {
			continue
		}
		v := verdictOf(r.Store)
		if v == witnessed {
			return nil
		}
		if v == unheard {
			stores = append(stores, r.Store)
		}
	}
	return stores
}

func (m *machine) allVouched() bool { return m.vouching.through == starts(m.incarnation) }

// vouched tells the machine that all the store's replicas count.
func (m *machine) vouched(now instant) {
	m.vouching.through, m.dirty = starts(m.incarnation), true
	m.flush(now)
}

// noteStall notices that the process was paused or starved, which is as bad as having been down.
func (m *machine) noteStall(now instant) {
	if now.mono > m.nextTick+stallTime {
		m.vouching.resumed = now.mono
	}
}

// watchFrom follows a peer into an incarnation that has passed the check. After a stall only an answer
// to a later request shows that the two were in touch, since older heartbeats may have lain in a buffer.
func (m *machine) watchFrom(p *peer, h *wire.Heartbeat) {
	w, lineage := &p.watch, h.Request.Lineage
	if w.since == 0 || lineage.GetTicks() > w.ticks+missedTicks || w.answered < m.vouching.resumed {
		w.since = starts(h.Incarnation)
	}
	w.lineage, w.old = lineage, false
	if p.verdict == excused {
		p.verdict = unheard
	}
}

// foundOld notes an incarnation that failed the check, unless its request was merely late.
func (m *machine) foundOld(p *peer, incarnation uint64) {
	if !slices.ContainsFunc(p.watch.lineage.GetEnds(), func(end *wire.LogPosition) bool { return end.Incarnation == incarnation }) {
		p.watch.old = true
		m.raiseVerdict(p, excused)
	}
}

// oldDisks is for peers that cannot tell by themselves, and would wait for those stores for ever.
func (m *machine) oldDisks() (stores []wire.StoreID) {
	for _, p := range m.peers {
		if p.watch.old {
			stores = append(stores, p.id)
		}
	}
	return stores
}

// heardVerdict takes in an answer that has passed this incarnation.
func (m *machine) heardVerdict(p *peer, a *wire.SupportAnswer) {
	m.raiseVerdict(p, passed)
	if a.WatchedSince != 0 && a.WatchedSince <= m.vouching.through && !m.allVouched() {
		probeWitness.Hit()
		m.raiseVerdict(p, witnessed)
	}
	for _, id := range a.OldDisks {
		m.raiseVerdict(m.peer(id), excused)
	}
}

func (m *machine) excuseGone() {
	if m.allVouched() || m.vouching.gone == nil {
		return
	}
	for _, p := range m.peers {
		if p.verdict == unheard && m.vouching.gone(p.id) {
			m.raiseVerdict(p, excused)
		}
	}
}

func (m *machine) raiseVerdict(p *peer, v verdict) {
	if v > p.verdict {
		p.verdict = v
		m.touch(p, true)
	}
}
