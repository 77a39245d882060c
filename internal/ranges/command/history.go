package command

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// OldestIn returns the earliest timestamp at which all the range's keys among the given ones can be read.
func (s *State) OldestIn(keys span.Span) hlc.Timestamp {
	if keys = keys.Intersect(s.Range.Span()); len(s.Deeper) == 0 || keys.Empty() {
		return s.Oldest
	}
	var oldest hlc.Timestamp
	for _, d := range s.depthsBelow(hlc.Max, keys) {
		oldest = max(oldest, d.Oldest)
	}
	return oldest
}

// Deepest returns the earliest timestamp at which any of the range's keys can be read.
func (s *State) Deepest() hlc.Timestamp {
	deepest := s.Oldest
	for _, d := range s.Deeper {
		deepest = min(deepest, d.Oldest)
	}
	return deepest
}

// depthsBelow returns, in order, the parts of keys whose history reaches back beyond limit. A merge keeps
// them, since a backup chain may cover only one of its two ranges (B8).
func (s *State) depthsBelow(limit hlc.Timestamp, keys span.Span) (depths []*Depth) {
	add := func(part span.Span, oldest hlc.Timestamp) {
		if part = part.Intersect(keys); !part.Empty() && oldest < limit {
			depths = append(depths, &Depth{Span: wire.NewSpan(part), Oldest: oldest})
		}
	}
	from := s.Range.Start
	for _, d := range s.Deeper {
		add(span.Span{Start: from, End: d.Span.Start}, s.Oldest)
		add(d.Span.Span(), d.Oldest)
		from = d.Span.End
	}
	add(span.Span{Start: from, End: s.Range.End}, s.Oldest)
	return depths
}
