package command

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/klauspost/compress/s2"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// NewIngest returns the command's part that stores a block of an import's rows in s.
func NewIngest(id uint64, s span.Span, block []byte) *Ingest {
	return &Ingest{Import: id, Span: wire.NewSpan(s), Packed: s2.Encode(nil, block)}
}

// Block returns the rows to store. They may be given to rows.Recycle.
func (in *Ingest) Block() ([]byte, error) { return s2.Decode(rows.Spare(), in.Packed) }

// TableBytes returns the size of the table that ends an encoded command, or zero.
func TableBytes(data []byte) int {
	const tableField, smallestTable = 100, 512
	for len(data) > smallestTable {
		field, kind, n := protowire.ConsumeTag(data)
		if n < 0 {
			break
		}
		if data = data[n:]; field == tableField {
			table, n := protowire.ConsumeBytes(data)
			if n != len(data) {
				break
			}
			return len(table)
		}
		if n = protowire.ConsumeFieldValue(field, kind, data); n < 0 {
			break
		}
		data = data[n:]
	}
	return 0
}

// undecided returns the imports that have no outcome yet. A range remembers the imports of all its history,
// so requests must not walk them all: the undecided ones come first, and the others by ID.
func (s *State) undecided() []*Import {
	for i, imp := range s.Imports {
		if !imp.Undecided() {
			return s.Imports[:i]
		}
	}
	return s.Imports
}

func (s *State) sortImports() {
	rank := func(imp *Import) uint64 {
		if imp.Undecided() {
			return 0
		}
		return imp.Id
	}
	slices.SortStableFunc(s.Imports, func(a, b *Import) int { return cmp.Compare(rank(a), rank(b)) })
}

// Import returns what the range knows of an import, or nil.
func (s *State) Import(id uint64) *Import {
	undecided := s.undecided()
	for _, imp := range undecided {
		if imp.Id == id {
			return imp
		}
	}
	decided := s.Imports[len(undecided):]
	if i, found := slices.BinarySearchFunc(decided, id, func(imp *Import, id uint64) int { return cmp.Compare(imp.Id, id) }); found {
		return decided[i]
	}
	return nil
}

// HasPromised reports whether any request may have to wait for an import's outcome.
func (s *State) HasPromised() bool { return slices.ContainsFunc(s.undecided(), (*Import).Promised) }

// WithImport returns a copy of the state in which change was made to an import, new or known.
func (s *State) WithImport(id uint64, change func(*Import)) *State {
	next := s.CloneVT()
	imp := next.Import(id)
	if imp == nil {
		imp = &Import{Id: id}
		next.Imports = append(next.Imports, imp)
	}
	change(imp)
	next.sortImports()
	return next
}

// Committed returns the timestamp from which an import's rows are visible, or zero (I3).
func (s *State) Committed(id uint64) hlc.Timestamp {
	if imp := s.Import(id); imp != nil && imp.Phase == Import_COMMITTED {
		return imp.Timestamp
	}
	return 0
}

// Restored returns when the last restore that has committed over a key began, or zero. It brought no write of a later transaction.
func (s *State) Restored(key []byte) hlc.Timestamp {
	last := s.lastCommit(key, (*Import).Restores)
	return cmp.Or(last.GetOpened(), last.GetTimestamp())
}

// Replaced returns when a restore last committed over the anchor of an own ID, which nothing else imports and no restore reserves.
func (s *State) Replaced(anchor []byte) hlc.Timestamp {
	return s.lastCommit(anchor, func(*Import) bool { return true }).GetTimestamp()
}

// Undone reports whether restores of own IDs have taken the range back to before something that happened at a time. The last one
// may go back to a time after an earlier one.
func (s *State) Undone(anchor []byte, at hlc.Timestamp) bool {
	for upTo := hlc.Max; at <= upTo; {
		var last *Import
		for _, imp := range s.Imports {
			if imp.Phase == Import_COMMITTED && imp.AsOf != 0 && imp.Timestamp <= upTo && imp.Timestamp > max(at, last.GetTimestamp()) && imp.overlaps(anchor, nil) {
				last = imp
			}
		}
		if last == nil {
			return false
		}
		upTo = min(last.AsOf, last.Timestamp-1)
	}
	return true
}

func (s *State) lastCommit(key []byte, match func(*Import) bool) (last *Import) {
	for _, imp := range s.Imports {
		if match(imp) && imp.Phase == Import_COMMITTED && imp.Timestamp > last.GetTimestamp() && imp.overlaps(key, nil) {
			last = imp
		}
	}
	return last
}

// Forget drops the decided imports that match. One time stands in for them from then on: a step that began
// while any of them was undecided carries an earlier one (I5).
func (s *State) Forget(match func(*Import) bool) {
	s.Imports = slices.DeleteFunc(s.Imports, func(imp *Import) bool {
		if imp.Undecided() || !match(imp) {
			return false
		}
		s.ImportsForgotten = max(s.ImportsForgotten, imp.Decided, imp.Timestamp)
		return true
	})
}

// Settled returns the commit timestamps of the imports that no longer cover any of some keys. A collection
// stores those in their rows there, after which the rows need the range's record no more (I6).
func (s *State) Settled(keys span.Span) func(id uint64) hlc.Timestamp {
	return func(id uint64) hlc.Timestamp {
		if imp := s.Import(id); imp != nil && !imp.overlaps(keys.Start, keys.End) {
			return s.Committed(id)
		}
		return 0
	}
}

// Undecided returns an import with no outcome yet that covers a key of [start, end) and matches, or nil.
// An empty end means the one key at start.
func (s *State) Undecided(start, end []byte, match func(*Import) bool) *Import {
	for _, imp := range s.undecided() {
		if match(imp) && imp.overlaps(start, end) {
			return imp
		}
	}
	return nil
}

// Awaits reports whether a request for [start, end) at ts must wait for an import's outcome, should it
// touch one of its rows (I2).
func (s *State) Awaits(start, end []byte, ts hlc.Timestamp) bool {
	for _, imp := range s.undecided() {
		if imp.Phase == Import_PROMISED && imp.Timestamp <= ts && imp.overlaps(start, end) {
			return true
		}
	}
	return false
}

// StoredAbove returns a timestamp above which every version is stored that has appeared since ts. That is
// ts itself, unless an import has committed since.
func (s *State) StoredAbove(ts hlc.Timestamp) hlc.Timestamp {
	above := ts
	for _, imp := range s.Imports {
		if imp.Learnt > ts {
			above = min(above, imp.Opened-1)
		}
	}
	return above
}

// LearntSince reports whether an import's rows may have appeared after ts.
func (s *State) LearntSince(ts hlc.Timestamp) bool {
	return slices.ContainsFunc(s.Imports, func(imp *Import) bool { return ts < imp.Learnt })
}

// Occupant returns the undecided import that takes ts to be its rows' alone, or nil.
func (s *State) Occupant(ts hlc.Timestamp) *Import {
	for _, imp := range s.undecided() {
		if imp.Timestamp == ts && imp.Shared != ts && !imp.Promised() {
			return imp
		}
	}
	return nil
}

// ClearedSince cuts a leading piece off within, such that either all of its keys or none had their
// history physically changed after ts, and says which (B5).
func (s *State) ClearedSince(ts hlc.Timestamp, within span.Span) (piece span.Span, cleared bool) {
	var stamped []span.Span
	for _, imp := range s.Imports {
		if imp.Cleared > ts {
			stamped = append(stamped, setOf(imp.Stamped)...)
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
func (imp *Import) Undecided() bool {
	return imp.Phase != Import_COMMITTED && imp.Phase != Import_FENCED
}

// Promised reports whether requests wait for the import's outcome.
func (imp *Import) Promised() bool { return imp.Phase == Import_PROMISED }

// IsAhead reports whether the import, which may be nil, has gone ahead of undecided parts in its present phase.
func (imp *Import) IsAhead() bool { return imp.GetAhead() != 0 && imp.Ahead == imp.Timestamp }

// Excludes reports whether the import keeps all other writers out of its spans while it is undecided.
func (imp *Import) Excludes() bool { return imp.OnExisting.Excludes() }

// Guarded reports whether the import fails if one of its keys is written after UnchangedSince.
func (imp *Import) Guarded() bool {
	return imp.UnchangedSince != 0 && imp.OnExisting != wire.ImportStep_PURGE
}

// Reserves reports whether the import is a restore, whose spans have no rows until it commits.
func (imp *Import) Reserves() bool { return imp.OnExisting == wire.ImportStep_RESERVE }

// Restores reports whether the import may bring the writes of transactions whose outcomes the range does not have (X7).
func (imp *Import) Restores() bool {
	return imp.Reserves() || imp.OnExisting == wire.ImportStep_REPLACE_SPAN && imp.AsOf != 0
}

// Enter starts a phase at ts.
func (imp *Import) Enter(phase Import_Phase, ts hlc.Timestamp) {
	imp.Phase, imp.Timestamp = phase, ts
	switch phase {
	case Import_OPEN:
		imp.Opened = ts
	case Import_CLOSED:
		imp.Closed = ts
	default:
	}
}

// Covered returns the keys of this range among which the import may have rows. The import may be nil.
func (imp *Import) Covered() span.Set { return setOf(imp.GetSpans()) }

// Cover adds to the import's keys.
func (imp *Import) Cover(s span.Span) { imp.Spans = spansOf(append(imp.Covered(), clone(s))) }

// Uncover notes that no row in s needs the range to know the import.
func (imp *Import) Uncover(s span.Span) {
	var left []span.Span
	for _, covered := range imp.Covered() {
		left = append(left, span.Set{clone(s)}.Gaps(covered)...)
	}
	imp.Spans = spansOf(left)
}

// Stamp makes the first link that ends at or after ts introduce s again (B5).
func (imp *Import) Stamp(s span.Span, ts hlc.Timestamp) {
	imp.Stamped, imp.Cleared = spansOf(append(setOf(imp.Stamped), clone(s))), ts
}

func clone(s span.Span) span.Span {
	return span.Span{Start: bytes.Clone(s.Start), End: bytes.Clone(s.End)}
}

func setOf(spans []*wire.Span) (set span.Set) {
	for _, s := range spans {
		set = append(set, s.Span())
	}
	return set
}

func spansOf(parts []span.Span) (spans []*wire.Span) {
	for _, s := range span.NewSet(parts...) {
		spans = append(spans, wire.NewSpan(s))
	}
	return spans
}

func clipSpans(spans []*wire.Span, bounds span.Span) []*wire.Span {
	set := setOf(spans)
	for i := range set {
		set[i] = set[i].Intersect(bounds)
	}
	return spansOf(set)
}

// absorb joins what a neighbour knew of the import, which has the same outcome there.
func (imp *Import) absorb(theirs *Import) {
	imp.Spans = spansOf(append(imp.Covered(), theirs.Covered()...))
	imp.Stamped = spansOf(append(setOf(imp.Stamped), setOf(theirs.Stamped)...))
	imp.Timestamp, imp.Cleared = max(imp.Timestamp, theirs.Timestamp), max(imp.Cleared, theirs.Cleared)
	imp.Opened, imp.Learnt = min(imp.Opened, theirs.Opened), max(imp.Learnt, theirs.Learnt)
	imp.Decided = max(imp.Decided, theirs.Decided)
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
	for _, imp := range s.Imports {
		imp.Spans, imp.Stamped = clipSpans(imp.Spans, s.Range.Span()), clipSpans(imp.Stamped, s.Range.Span())
	}
	outside := func(imp *Import) bool { return len(imp.Spans) == 0 && imp.Phase != Import_FENCED }
	s.Forget(outside)
	s.Imports = slices.DeleteFunc(s.Imports, outside)
}
