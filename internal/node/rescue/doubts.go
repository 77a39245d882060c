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
	for _, c := range p.Changes {
		if c.From != nil && keys.Users.Covers(c.Span) {
			p.lowerWhole(max(c.From.Floor, 1))
		}
	}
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

// qualifyWhole notes what keeps a revert to that time from making all transactions whole.
func (p *Plan) qualifyWhole(pieces, admitted []Change) {
	for _, piece := range pieces {
		startedEmpty := slices.ContainsFunc(admitted, func(c Change) bool { return c.From == nil && c.Span.Covers(piece.Span) })
		if p.Whole == 0 || !keys.Users.Covers(piece.Span) || startedEmpty {
			continue
		}
		p.Aged = p.Aged || piece.From.Oldest > p.Whole
		// The plans that this one completes have recovered ranges too, after the time that they named.
		if at := piece.From.Recovered; at <= p.Whole || len(p.earlier.Generations) == 0 {
			p.Earlier = max(p.Earlier, at)
		}
	}
}

func (p *Plan) lowerWhole(to hlc.Timestamp) { p.Whole = min(cmp.Or(p.Whole, to), to) }
