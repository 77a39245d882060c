package command

import (
	"bytes"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/hlc"
	"github.com/tallowmere/waybill/internal/span"
)

// Import returns what the range knows of an import, or nil.
func (s *State) Import(id uint64) *Import {
	for _, imp := range s.Imports {
		if imp.Id == id {
			return imp
		}
	}
	return nil
}

// WithImport returns a copy of the state in which change was made to an import, new or known.
func (s *State) WithImport(id uint64, change func(*Import)) *State {
	next := s.CloneVT()
	imp := next.Import(id)
	if imp == nil {
		imp = &Import{Id: id}
		next.Imports = append(next.Imports, imp)
	}
	change(imp)
	return next
}

// Committed returns the timestamp from which an import's rows are visible, or zero (I3).
func (s *State) Committed(id uint64) hlc.Timestamp {
	if imp := s.Import(id); imp != nil && imp.Phase == Import_COMMITTED {
		return imp.Timestamp
	}
	return 0
}

// Undecided returns an import with no outcome yet that has reserved a key of [start, end), or nil.
// An empty end means the one key at start.
func (s *State) Undecided(start, end []byte) *Import {
	for _, imp := range s.Imports {
		if imp.Undecided() && imp.overlaps(start, end) {
			return imp
		}
	}
	return nil
}

// Awaits reports whether a read of [start, end) at ts must wait for an import's outcome (I2).
func (s *State) Awaits(start, end []byte, ts hlc.Timestamp) bool {
	for _, imp := range s.Imports {
		if imp.Phase == Import_PROMISED && imp.Timestamp <= ts && imp.overlaps(start, end) {
			return true
		}
	}
	return false
}

// ClearedSince cuts a leading piece off within, such that either all of its keys or none had their
// history physically changed after ts, and says which (B5).
func (s *State) ClearedSince(ts hlc.Timestamp, within span.Span) (piece span.Span, cleared bool) {
	var stamped []span.Span
	for _, imp := range s.Imports {
		if imp.Cleared > ts {
			stamped = append(stamped, imp.Reserved()...)
		}
	}
	gaps := span.NewSet(stamped...).Gaps(within)
	switch {
	case len(gaps) == 0:
		return within, true
	case bytes.Equal(gaps[0].Start, within.Start):
		return gaps[0], false
	default:
		return span.Span{Start: within.Start, End: gaps[0].Start}, true
	}
}

// Undecided reports whether the range has yet to learn the import's outcome.
func (imp *Import) Undecided() bool { return imp.Phase <= Import_PROMISED }

// Reserved returns the keys that the import reserved in this range. The import may be nil.
func (imp *Import) Reserved() span.Set {
	var set span.Set
	for _, s := range imp.GetSpans() {
		set = append(set, s.Span())
	}
	return set
}

// Reserve adds to the import's keys.
func (imp *Import) Reserve(s span.Span) {
	imp.setSpans(append(imp.Reserved(), span.Span{Start: bytes.Clone(s.Start), End: bytes.Clone(s.End)}))
}

func (imp *Import) setSpans(spans []span.Span) {
	imp.Spans = nil
	for _, s := range span.NewSet(spans...) {
		imp.Spans = append(imp.Spans, wire.NewSpan(s))
	}
}

func (imp *Import) overlaps(start, end []byte) bool {
	return slices.ContainsFunc(imp.Spans, func(s *wire.Span) bool {
		if len(end) == 0 {
			return s.Span().Contains(start)
		}
		return s.Span().Overlaps(span.Span{Start: start, End: end})
	})
}

// clipImports keeps what concerns the range's own keys. A fence concerns all of them, since the
// import may not have begun there yet (I1).
func (s *State) clipImports() {
	s.Imports = slices.DeleteFunc(s.Imports, func(imp *Import) bool {
		spans := imp.Reserved()
		for i := range spans {
			spans[i] = spans[i].Intersect(s.Range.Span())
		}
		imp.setSpans(spans)
		return len(imp.Spans) == 0 && imp.Phase != Import_FENCED
	})
}
