package command

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A range that forgets a link too soon costs a new chain with a gap before it, and never a wrong one.
const (
	// maxAttempts bounds the links that may turn out to be one chain's last: failed backups leave some.
	maxAttempts = 8
	// maxRacing bounds those of backups that may still be running. No more jobs than that run at once.
	maxRacing = 256
	// maxReleased bounds the links of the URLs that the cluster no longer backs up to.
	maxReleased = 64
	// keptChains is how many chains before a link's own may still be asked for. A chain gets links until the second
	// after it is published. So its end may lie after that one's start, whose first link may come just as late.
	keptChains = 4
)

// HasWitnessed reports whether the range's log holds all that a link with this end has of some keys (B10).
func (s *State) HasWitnessed(end hlc.Timestamp, keys span.Span) bool {
	if s.Standby.outdates(end) {
		return false
	}
	var spans []*wire.Span
	for _, w := range s.Witnessed {
		if w.End == end {
			spans = append(spans, w.Spans...)
		}
	}
	return len(spans) > 0 && len(span.NewSet(setOf(spans)...).Gaps(keys)) == 0
}

// WithWitnessed returns a copy of the state that has witnessed a link for some keys, and has forgotten the
// links that no backup can continue any more.
func (s *State) WithWitnessed(link *wire.Witness, keys span.Span) *State {
	next := s.CloneVT()
	next.Witnessed = joinWitnessed(next.Witnessed, []*Witnessed{
		{Url: link.Url, Chain: link.Chain, End: link.End, Spans: []*wire.Span{wire.NewSpan(clone(keys))}},
	})
	// A full backup's parent lies in the chain before, and may end after a rival that still takes its place.
	continues := slices.ContainsFunc(s.Witnessed, func(w *Witnessed) bool { return w.End == link.Parent && w.Url == link.Url && w.Chain == link.Chain })
	attempts, released := 0, 0
	next.Witnessed = slices.DeleteFunc(next.Witnessed, func(w *Witnessed) bool {
		switch {
		case w.End == link.End || w.End == link.Parent:
			return false
		case w.Url == link.Url && w.Chain == link.Chain:
			attempts++
			racing := link.RacingSince != 0 && w.End >= link.RacingSince && attempts <= maxRacing
			return continues && w.End < link.Parent || attempts > maxAttempts && !racing
		case w.Url == link.Url:
			return w.Chain+keptChains < link.Chain && w.End < link.Parent
		case w.End < link.UnneededBefore:
			released++
			return released > maxReleased
		}
		return false
	})
	return next
}

// joinWitnessed returns the links of both lists, newest first. It may change the entries of the first. Links of
// two chains may have one end, and each chain drops only its own record.
func joinWitnessed(ours, theirs []*Witnessed) []*Witnessed {
	for _, w := range theirs {
		if i := slices.IndexFunc(ours, func(o *Witnessed) bool { return o.End == w.End && o.Url == w.Url && o.Chain == w.Chain }); i >= 0 {
			ours[i].Spans = spansOf(append(setOf(ours[i].Spans), setOf(w.Spans)...))
		} else {
			ours = append(ours, w)
		}
	}
	slices.SortStableFunc(ours, func(a, b *Witnessed) int { return cmp.Compare(b.End, a.End) })
	return ours
}

// clipWitnessed keeps what concerns the range's own keys.
func (s *State) clipWitnessed() {
	s.Witnessed = slices.DeleteFunc(s.Witnessed, func(w *Witnessed) bool {
		w.Spans = clipSpans(w.Spans, s.Range.Span())
		return len(w.Spans) == 0
	})
}
