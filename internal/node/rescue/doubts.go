package rescue

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// findDoubts says how far the loss reaches. Whatever a replica lacks lies above its floor (L6), unless it comes from one of
// its parts. A part elsewhere is dropped if its anchor has lost the decision, which lay at or above its vote (X2).
func (p *Plan) findDoubts(pieces []Change) {
	p.inherit()
	admitted := p.Admitted()
	p.doubtChanges()
	p.doubtRestored(pieces)
	changed := func(key []byte) bool {
		return slices.ContainsFunc(admitted, func(c Change) bool { return c.Span.Contains(key) })
	}
	for _, piece := range pieces {
		for _, part := range p.surveys[piece.Store].Parts {
			if !slices.ContainsFunc(part.Writes, piece.Span.Contains) {
				continue
			}
			here := changed(piece.Span.Start)
			if here || changed(part.Anchor) {
				p.lowerWhole(part.Vote - 1)
			}
			if !here && changed(part.Anchor) {
				p.Doubts = append(p.Doubts, part)
			}
		}
	}
	p.avoidEarlierRevert()
	p.avoidPrimarysTimes()
	for _, s := range p.surveys {
		for id, at := range s.Commits {
			if p.Whole != 0 && at > p.Whole {
				p.Imports = append(p.Imports, id)
			}
		}
	}
	p.qualifyWhole(pieces, admitted)
	p.Imports = slices.Compact(slices.Sorted(slices.Values(p.Imports)))
	order := func(a, b Part) int {
		return cmp.Or(bytes.Compare(a.Writes[0], b.Writes[0]), cmp.Compare(a.Vote, b.Vote))
	}
	slices.SortFunc(p.Doubts, order)
	p.Doubts = slices.CompactFunc(p.Doubts, func(a, b Part) bool { return order(a, b) == 0 })
}

// doubtChanges puts the whole time before all that the changed ranges may have wrong. The floor of a range of own IDs does not
// count: it is old wherever those are seldom used, and receipts make up for the outcomes that it lacks (X7).
func (p *Plan) doubtChanges() {
	tablesChange := slices.ContainsFunc(p.Changes, func(c Change) bool { return c.Span.Overlaps(keys.Systems) })
	for _, c := range p.Changes {
		if c.From == nil {
			continue
		}
		if keys.Users.Covers(c.Span) {
			p.lowerWhole(max(p.completeUntil(c.From), 1))
		}
		// If the lost replicas barred that attempt, its writes are gone, and its outcome would still answer a repeat (X6).
		if c.From.Unconfirmed != 0 {
			p.lowerWhole(c.From.Unconfirmed - 1)
		}
		// Its commit may have been lost with the tables, and it then fails (I9).
		if c.From.Promised != 0 && tablesChange {
			p.lowerWhole(c.From.Promised - 1)
		}
	}
}

// qualifyWhole notes what keeps a revert to that time from making all transactions whole.
func (p *Plan) qualifyWhole(pieces, admitted []Change) {
	for _, piece := range pieces {
		startedEmpty := slices.ContainsFunc(admitted, func(c Change) bool { return c.From == nil && c.Span.Covers(piece.Span) })
		if p.Whole == 0 || !keys.BackedUp.Covers(piece.Span) || startedEmpty {
			continue
		}
		p.Aged = p.Aged || !piece.From.canRead(p.Whole, piece.Span)
		// The plans that this one completes have recovered ranges too, after the time that they named.
		if at := piece.From.Recovered; at <= p.Whole || len(p.earlier.Generations) == 0 {
			p.Earlier = max(p.Earlier, at)
		}
	}
}

func (p *Plan) lowerWhole(to hlc.Timestamp) { p.Whole = earliest(p.Whole, to) }

// earliest takes a zero for no time so far.
func earliest(soFar, ts hlc.Timestamp) hlc.Timestamp { return min(cmp.Or(soFar, ts), ts) }
