package rescue

import (
	"slices"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// Rows that come from a backup have no receipts. If the own IDs' survivor lacks their outcomes, nothing says which repeats
// to refuse. So the whole time is before those rows, and keeping them takes the operator's word (X7).

// ChoosePartial refuses to keep all that has survived if repeats could then apply twice, unless the operator allows that.
// It also refuses to leave a revert halfway that can be finished.
func (p *Plan) ChoosePartial(allowRepeats bool) error {
	if to := p.unfinishedRevert(); to != 0 && p.checkWhole() == nil {
		return refuse("an earlier recovery has begun to revert all keys to %s, and may have undone any part of the later writes: choose --whole to finish that", hlc.Format(to))
	}
	if !p.unmarked || allowRepeats {
		return nil
	}
	return refuse("rows from a backup, or from before a revert, would lack their outcomes under callers' own IDs, so repeats could apply twice: " +
		"choose --whole, or restore a backup into a new cluster, or add --allow-repeats if no caller will repeat an ID from before the loss")
}

// restoresOf returns when restores of all the range's keys committed, and perhaps when another did. A replacement counts too,
// unless it is known to be no restore: if it took the cluster back, a survivor that missed it has outcomes whose writes are gone.
func restoresOf(state *command.State) (times []hlc.Timestamp) {
	if state.RestoredUntil != 0 {
		times = append(times, state.RestoredUntil)
	}
	for _, imp := range state.Imports {
		var spans []span.Span
		for _, s := range imp.Spans {
			spans = append(spans, s.Span())
		}
		if at := state.Committed(imp.Id); at != 0 && imp.Excludes() && !imp.KeepsOutcomes && len(span.NewSet(spans...).Gaps(state.Range.Span())) == 0 {
			times = append(times, at)
		}
	}
	return times
}

// doubtRestored looks for rows from a backup that a changed range of own IDs has missed.
func (p *Plan) doubtRestored(pieces []Change) {
	restores := restoresOfAllKeys(pieces)
	for _, c := range p.Admitted() {
		if c.From == nil {
			continue
		}
		// Any range that missed a promotion may have half of a link.
		p.unmarked = p.unmarked || p.missedPromotion(c.From)
		if !c.Span.Overlaps(keys.Txns) {
			continue
		}
		p.unmarked = p.unmarked || p.leavesEmpty() // Those keys are to be restored.
		if p.missedPromotion(c.From) && c.From.Standby.Complete < p.standbyEnd.Complete {
			p.lowerWhole(max(c.From.Standby.Complete, 1))
		}
		for _, at := range restores {
			if c.From.Reached < at {
				p.unmarked = true
				p.lowerWhole(at - 1)
			}
		}
	}
}

// restoresOfAllKeys leaves out those that some range has passed without. They brought no outcomes (X6).
func restoresOfAllKeys(pieces []Change) (times []hlc.Timestamp) {
	pieces = slices.DeleteFunc(slices.Clone(pieces), func(c Change) bool { return !keys.Users.Covers(c.Span) })
	for _, c := range pieces {
		times = append(times, c.From.Restores...)
	}
	slices.Sort(times)
	return slices.DeleteFunc(slices.Compact(times), func(at hlc.Timestamp) bool {
		return slices.ContainsFunc(pieces, func(c Change) bool {
			had := slices.ContainsFunc(c.From.Restores, func(own hlc.Timestamp) bool { return own >= at })
			return !had && c.From.Floor >= at && c.From.Recovered < at && len(c.From.Imports) == 0
		})
	})
}
