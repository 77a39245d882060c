package command

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A range that forgets a link too soon costs a full backup, and never a wrong one.
const (
	// maxAttempts bounds the links that may turn out to be one chain's last: failed backups leave some.
	maxAttempts = 8
	// maxWitnessed bounds the links of all chains together.
	maxWitnessed = 64
)

// HasWitnessed reports whether the range's log holds all that a link with this end has of some keys (B10).
func (s *State) HasWitnessed(end hlc.Timestamp, keys span.Span) bool {
	i := slices.IndexFunc(s.Witnessed, func(w *Witnessed) bool { return w.End == end })
	return i >= 0 && len(setOf(s.Witnessed[i].Spans).Gaps(keys)) == 0
}

// WithWitnessed returns a copy of the state that has witnessed a link for some keys, and has forgotten the
// links that no backup can continue any more.
func (s *State) WithWitnessed(link *wire.Witness, keys span.Span) *State {
	next := s.CloneVT()
	next.Witnessed = joinWitnessed(next.Witnessed, []*Witnessed{
		{Url: link.Url, Chain: link.Chain, End: link.End, Spans: []*wire.Span{wire.NewSpan(clone(keys))}},
	})
	attempts, others := 0, 0
	next.Witnessed = slices.DeleteFunc(next.Witnessed, func(w *Witnessed) bool {
		switch {
		case w.End == link.End || w.End == link.Parent:
			return false
		case w.Url == link.Url && w.Chain == link.Chain:
			attempts++
			return w.End < link.Parent || attempts > maxAttempts
		case w.Url == link.Url && w.Chain+1 < link.Chain:
			return true // The chain before this one goes on while this one's full backup is made.
		}
		others++
		return others > maxWitnessed
	})
	return next
}

// joinWitnessed returns the links of both lists, newest first. It may change the entries of the first.
func joinWitnessed(ours, theirs []*Witnessed) []*Witnessed {
	for _, w := range theirs {
		if i := slices.IndexFunc(ours, func(o *Witnessed) bool { return o.End == w.End }); i >= 0 {
			ours[i].Spans = spansOf(append(setOf(ours[i].Spans), setOf(w.Spans)...))
		} else {
			ours = append(ours, w)
		}
	}
	slices.SortFunc(ours, func(a, b *Witnessed) int { return cmp.Compare(b.End, a.End) })
	return ours
}

// clipWitnessed keeps what concerns the range's own keys.
func (s *State) clipWitnessed() {
	s.Witnessed = slices.DeleteFunc(s.Witnessed, func(w *Witnessed) bool {
		w.Spans = clipSpans(w.Spans, s.Range.Span())
		return len(w.Spans) == 0
	})
}
