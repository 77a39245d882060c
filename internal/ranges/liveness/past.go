package liveness

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// A lost store may have helped a range to move on before it was lost. So its loss excuses no disk that has gone back since (R6).
// Whoever knows of the loss has it from a member table, which also shows how far every other store had come by then,
// or else names that store as unheard.

// Past is what the member table says of a store's history.
type Past struct {
	// Reached is the furthest that its log is known to have come, or nil.
	Reached *wire.LogPosition
	// WentBack is when its disk was last found to have been put back, or zero.
	WentBack hlc.Timestamp
	// LostKnowing is, for a store that is lost, the latest WentBack of any store that was known when it was given up.
	LostKnowing hlc.Timestamp
	// Unheard has, for a store that is lost, those that were silent when it was given up.
	Unheard []wire.StoreID
}

// weighPast reports whether it has changed what is known of a store, which may be this one.
func (m *machine) weighPast(p *peer) (changed bool) {
	if m.vouching.past == nil {
		return false
	}
	past := m.vouching.past(p.id)
	if past.Reached != nil && m.mayLack(p, past.Reached) {
		past.WentBack = hlc.Max // until the table has compared the two histories
	}
	if changed = past.WentBack != p.wentBack || past.LostKnowing != p.lostKnowing || !slices.Equal(past.Unheard, p.unheard); changed {
		p.wentBack, p.lostKnowing, p.unheard = past.WentBack, past.LostKnowing, past.Unheard
		m.touch(p, true)
	}
	return changed
}

// mayLack reports whether a store is in touch, and its disk is not known to hold a position.
func (m *machine) mayLack(p *peer, at *wire.LogPosition) bool {
	incarnation, lineage := m.incarnation, m.lineage
	if p != m.self {
		if !p.session.open {
			return false
		}
		incarnation, lineage = p.seen.incarnation, p.lineage
	}
	return at.Incarnation != incarnation && !newSeenPosition(at.Incarnation, at.Position).within(lineage.GetEnds())
}

// Excuses reports whether this store's loss lets another be taken at its word.
func (p *Peer) Excuses(other *Peer) bool {
	v := p.view.Load()
	return v.lost && other.view.Load().wentBack <= v.lostKnowing
}

// Missed reports whether another store was silent when this one was given up, so that nothing may show if its disk has gone back.
func (p *Peer) Missed(other wire.StoreID) bool { return slices.Contains(p.view.Load().unheard, other) }
