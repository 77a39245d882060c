package liveness

import (
	"cmp"
	"slices"
	"sync/atomic"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// maxLineage is how many earlier incarnations a disk remembers, unless more have passed since its peers last checked it.
const maxLineage = 256

var (
	probeOldDisk     = probe.New("peer_showed_old_disk")
	probeLongAbsence = probe.New("peer_lineage_had_moved_on")
)

// An incarnation is the disk's count of starts, followed by 32 random bits. They tell apart the
// starts of a disk from those of its older copy.
func newIncarnation(previous uint64, random uint32) uint64 {
	return (starts(previous)+1)<<32 | uint64(random)
}

func starts(incarnation uint64) uint64 { return incarnation >> 32 }

// A seenPosition is the furthest that a peer's log is known to have reached, in its latest known incarnation.
// Table.Admit raises the position without the machine's lock.
type seenPosition struct {
	incarnation uint64
	position    atomic.Uint64
}

func newSeenPosition(incarnation, position uint64) *seenPosition {
	k := &seenPosition{incarnation: incarnation}
	k.position.Store(position)
	return k
}

// note raises the position, and reports whether it is for that incarnation.
func (k *seenPosition) note(incarnation, position uint64) bool {
	if k == nil || k.incarnation != incarnation {
		return false
	}
	for {
		if old := k.position.Load(); position <= old || k.position.CompareAndSwap(old, position) {
			return true
		}
	}
}

func (k *seenPosition) echo() *wire.LogPosition {
	if k == nil {
		return nil
	}
	return &wire.LogPosition{Incarnation: k.incarnation, Position: k.position.Load()}
}

func (m *machine) heedEcho(now instant, from *peer, echo *wire.LogPosition) {
	if !m.stale && m.outrun(now, echo) {
		m.becomeStale(from)
	} else if echo.GetIncarnation() == m.incarnation {
		m.echoed = max(m.echoed, echo.Position)
	}
}

// outrun reports whether a peer knows more of this store than it does itself. It may have been resumed from an image with its
// memory, or a copy of it may have started elsewhere, and then the answers to its own requests tell it nothing or go astray.
func (m *machine) outrun(now instant, echo *wire.LogPosition) bool {
	if echo == nil {
		return false
	}
	if echo.Incarnation == m.incarnation {
		return echo.Position > now.position
	}
	return !newSeenPosition(echo.Incarnation, echo.Position).within(m.lineage.Ends)
}

// accepted reports whether a peer has checked this incarnation, or there is none to ask.
func (m *machine) accepted() bool {
	return slices.ContainsFunc(m.peers, (*peer).checked) || !slices.ContainsFunc(m.peers, func(p *peer) bool { return p.wanted })
}

// trimLineage spares the last incarnation that all peers checked, and those after it: a peer's knowledge may be of any of them.
func trimLineage(ends []*wire.LogPosition, checked uint64) []*wire.LogPosition {
	for len(ends) > maxLineage && starts(ends[0].Incarnation) < checked {
		ends = ends[1:]
	}
	return ends
}

// noteChecks looks whether all peers have checked this incarnation. A store with none may be from before it had any.
func (m *machine) noteChecks() {
	if slices.ContainsFunc(m.peers, func(p *peer) bool { return p.wanted && p.checked() }) &&
		!slices.ContainsFunc(m.peers, func(p *peer) bool { return p.wanted && !p.checked() }) {
		m.checked = starts(m.incarnation)
	}
}

// within reports whether a disk with this lineage holds everything up to the position (R4).
func (k *seenPosition) within(lineage []*wire.LogPosition) bool {
	if k == nil {
		return true
	}
	i := slices.IndexFunc(lineage, func(end *wire.LogPosition) bool { return end.Incarnation == k.incarnation })
	if i < 0 && len(lineage) > 0 && starts(k.incarnation) < starts(lineage[0].Incarnation) {
		// The lineage no longer reaches back so far. Positions only grow, which leaves a weaker test.
		probeLongAbsence.Hit()
		i = 0
	}
	return i >= 0 && k.position.Load() <= lineage[i].Position
}

// meet checks the incarnation behind a request, and opens a session if it passes.
//
// A delayed request from an earlier incarnation fails too. That does no harm, because the answer
// names the incarnation that it is for.
func (m *machine) meet(now instant, p *peer, h *wire.Heartbeat) bool {
	same, lineage := p.seen.note(h.Incarnation, h.Position), h.Request.Lineage
	if same {
		lineage = cmp.Or(lineage, p.lineage)
	}
	if lineage == nil {
		return false // It comes once the peer has met this incarnation.
	}
	if !same && !p.seen.within(lineage.Ends) || m.starts.refute(p.id, newAncestry(lineage, h.Incarnation)) {
		probeOldDisk.Hit()
		m.send(now, p, &wire.Heartbeat{Answer: &wire.SupportAnswer{Requester: h.Incarnation, Stale: true}})
		return false
	}
	if p.lineage = lineage; !same {
		p.seen = newSeenPosition(h.Incarnation, h.Position)
	}
	m.endEpoch(p)
	m.endSession(p)
	p.session.open, m.dirty = true, true
	m.announceStart(now, p)
	return true
}

// becomeStale stops the store from asking, granting and admitting. Promises made run their course.
func (m *machine) becomeStale(by *peer) {
	m.stale, m.out.staleBy = true, by
	m.endSession(m.self)
	for _, p := range m.peers {
		m.endSession(p)
	}
}
