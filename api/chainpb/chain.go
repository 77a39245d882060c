// Package chainpb holds the messages that backups are stored in.
package chainpb

import "github.com/tallowmere/waybill/internal/base/span"

// Span converts the message.
func (s *Span) Span() span.Span { return span.Span{Start: s.Start, End: s.End} }

// Span returns the bounds on the keys in or beneath the block.
func (r *Ref) Span() span.Span { return span.Span{Start: r.Start, End: r.End} }

// Spans converts a set to its messages.
func Spans(set span.Set) []*Span {
	spans := make([]*Span, len(set))
	for i, s := range set {
		spans[i] = &Span{Start: s.Start, End: s.End}
	}
	return spans
}

// Set returns the union of spans.
func Set(spans []*Span) span.Set {
	all := make([]span.Span, len(spans))
	for i, s := range spans {
		all[i] = s.Span()
	}
	return span.NewSet(all...)
}

// Weight returns the uncompressed size of the versions beneath refs.
func Weight(refs []*Ref) (weight uint64) {
	for _, r := range refs {
		weight += r.Weight
	}
	return weight
}

// State names an import's outcome as users see it.
func (o *Outcome) State() string {
	switch {
	case o.Partial:
		return "partial"
	case o.Committed != 0:
		return "committed"
	case o.Aborted == nil:
		return "not_committed"
	case *o.Aborted == 0:
		return "undecided"
	}
	return "aborted"
}

// Decided returns when the import committed or was aborted, or zero.
func (o *Outcome) Decided() uint64 { return max(o.Committed, o.GetAborted()) }
