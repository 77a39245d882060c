package command

import "slices"

// Split returns the states of the two halves, of which the right one starts at key.
func (s *State) Split(key []byte, id uint64, pinned bool) (left, right *State) {
	left = s.CloneVT()
	left.Range.Generation++
	right = left.CloneVT()
	left.Range.End = append([]byte(nil), key...)
	right.Range.Id, right.Range.Start, right.Range.Pinned = id, left.Range.End, pinned
	left.clipImports()
	right.clipImports()
	left.clipWitnessed()
	right.clipWitnessed()
	left.clipIndexes()
	right.clipIndexes()
	left.Deeper, right.Deeper = s.depthsBelow(s.Oldest, left.Range.Span()), s.depthsBelow(s.Oldest, right.Range.Span())
	left.noteSpared(s)
	right.noteSpared(s)
	return left, right
}

// Absorb returns the state of this range once it has taken over its right neighbour.
func (s *State) Absorb(right *State) *State {
	next := s.CloneVT()
	next.Range.End = right.Range.End
	next.Range.Generation = max(s.Range.Generation, right.Range.Generation) + 1
	next.Oldest, next.Horizon = max(s.Oldest, right.Oldest), max(s.Horizon, right.Horizon)
	next.Deeper = append(s.depthsBelow(next.Oldest, s.Range.Span()), right.depthsBelow(next.Oldest, right.Range.Span())...)
	next.absorbEras(right)
	next.noteSpared(s, right)
	next.absorbIndexes(right)
	next.Forfeits = JoinForfeits(next.Forfeits, right.Forfeits)
	next.Blanks = JoinBlanks(next.Blanks, right.Blanks)
	next.ImportsForgotten = max(s.ImportsForgotten, right.ImportsForgotten)
	next.Witnessed = joinWitnessed(next.Witnessed, right.Witnessed)
	next.Born, next.Stopped = max(s.Born, right.Born), max(s.Stopped, right.Stopped)
	next.Collected = min(s.Collected, right.Collected)
	next.Merge, next.Merged = nil, next.Range.Generation
	for _, theirs := range right.Imports {
		ours := next.Import(theirs.Id)
		if ours == nil {
			next.Imports = append(next.Imports, theirs)
			next.sortImports()
			continue
		}
		ours.absorb(theirs)
	}
	return next
}

// CanAbsorb reports whether Absorb keeps all that the two ranges have promised to imports. A range knows
// one phase for each import, so both must have seen the same outcome of those that they know.
func (s *State) CanAbsorb(right *State) bool {
	for _, theirs := range right.Imports {
		if ours := s.Import(theirs.Id); theirs.Undecided() || ours != nil && ours.Phase != theirs.Phase {
			return false
		}
	}
	return s.Standby.agrees(right.Standby) && !slices.ContainsFunc(s.Imports, (*Import).Undecided)
}
