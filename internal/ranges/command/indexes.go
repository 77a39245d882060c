package command

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Index returns what the range knows of an index, or nil.
func (s *State) Index(id uint64) *IndexState {
	if i := slices.IndexFunc(s.Indexes, func(x *IndexState) bool { return x.Index.Id == id }); i >= 0 {
		return s.Indexes[i]
	}
	return nil
}

// WithIndex returns a copy of the state in which an index has been added or edited. It forgets those that ended before the history.
func (s *State) WithIndex(index *wire.Index, edit func(*IndexState)) *State {
	next := s.CloneVT()
	next.Indexes = slices.DeleteFunc(next.Indexes, func(x *IndexState) bool { return x.Ended != 0 && x.Ended < s.Oldest })
	if next.Index(index.Id) == nil {
		next.Indexes = append(next.Indexes, &IndexState{Index: index.CloneVT()})
	}
	edit(next.Index(index.Id))
	return next
}

// WithoutIndex returns a copy of the state that does not know an index.
func (s *State) WithoutIndex(id uint64) *State {
	next := s.CloneVT()
	next.Indexes = slices.DeleteFunc(next.Indexes, func(x *IndexState) bool { return x.Index.Id == id })
	return next
}

// WentBack notes that the range's disks were put back. A recovery needs no such note, since it ends every index before any node serves.
func (s *State) WentBack(until hlc.Timestamp) {
	s.LostUntil = max(s.LostUntil, until)
	for _, spared := range s.Spared {
		spared.LostUntil = max(spared.LostUntil, until)
	}
	for _, x := range s.Indexes {
		x.WentBack = x.WentBack || x.Marked != 0 && x.Index.Created <= until
	}
}

// Outdated returns an index that must end before the range shows its rows again, or nil.
func (s *State) Outdated() *wire.Index {
	if i := slices.IndexFunc(s.Indexes, (*IndexState).GetWentBack); i >= 0 {
		return s.Indexes[i].Index
	}
	return nil
}

func (s *State) clipIndexes() {
	s.Indexes = slices.DeleteFunc(s.Indexes, func(x *IndexState) bool {
		return !x.Index.Rows().Overlaps(s.Range.Span()) && !x.Index.Entries().Overlaps(s.Range.Span())
	})
}

// absorbIndexes lets whatever one range has been told count for both. Each step still comes to the other's keys, and waits there.
func (s *State) absorbIndexes(right *State) {
	for _, theirs := range right.Indexes {
		if ours := s.Index(theirs.Index.Id); ours == nil {
			s.Indexes = append(s.Indexes, theirs.CloneVT())
		} else {
			ours.Marked, ours.WholeFrom, ours.Ended = max(ours.Marked, theirs.Marked), max(ours.WholeFrom, theirs.WholeFrom), cmp.Or(ours.Ended, theirs.Ended)
			ours.WentBack, ours.Closed = ours.WentBack || theirs.WentBack, max(ours.Closed, theirs.Closed)
		}
	}
}
