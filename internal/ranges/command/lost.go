package command

import (
	"bytes"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
)

// Stage returns how far an import has come in the range, and the timestamp that goes with that.
func (s *State) Stage(id uint64) (wire.ImportStep_Stage, hlc.Timestamp) {
	switch imp := s.Import(id); {
	case imp == nil:
		return wire.ImportStep_UNKNOWN, s.ImportsForgotten
	case imp.Phase == Import_PROMISED:
		return wire.ImportStep_PROMISED, imp.Timestamp
	case imp.Phase == Import_COMMITTED:
		return wire.ImportStep_SHOWN, imp.Timestamp
	case imp.Phase == Import_FENCED:
		return wire.ImportStep_FENCED, 0
	default:
		return wire.ImportStep_STAGING, 0
	}
}

// Recovered returns the time up to which the range may have lost versions that could otherwise be read, or zero. Ranges of
// own IDs report a loss by OutcomesFrom alone, since an earlier release may have left a restore's time in their LostUntil.
func (s *State) Recovered() hlc.Timestamp {
	if s.LostUntil < s.Deepest() || keys.Txns.Contains(s.Range.Start) {
		return 0
	}
	return s.LostUntil
}

// RecoveredIn is Recovered for some of the range's keys.
func (s *State) RecoveredIn(of span.Span) (until hlc.Timestamp) {
	for part, lost := range s.losses {
		if part.Overlaps(of) && lost >= s.Deepest() {
			until = max(until, lost)
		}
	}
	return min(until, s.Recovered())
}

// HasNotedLoss reports whether all the range's keys count as having lost writes up to a time.
func (s *State) HasNotedLoss(until hlc.Timestamp) bool {
	return until <= s.LostUntil && !slices.ContainsFunc(s.Spared, func(keys *Spared) bool { return keys.LostUntil < until })
}

// losses yields all the range's keys in order, with the time up to which each may have lost writes.
func (s *State) losses(yield func(span.Span, hlc.Timestamp) bool) {
	rest := s.Range.Span()
	for _, spared := range s.Spared {
		if before := (span.Span{Start: rest.Start, End: spared.Span.Start}); !before.Empty() && !yield(before, s.LostUntil) {
			return
		}
		if !yield(spared.Span.Span(), spared.LostUntil) {
			return
		}
		rest.Start = spared.Span.End
	}
	if !rest.Empty() {
		yield(rest, s.LostUntil)
	}
}

// noteSpared follows a split or a merge of some earlier states. A neighbour's loss would otherwise end the feeds of keys that
// lost nothing (R24).
func (s *State) noteSpared(earlier ...*State) {
	s.Spared = nil
	for _, from := range earlier {
		for part, lost := range from.losses {
			if part = part.Intersect(s.Range.Span()); part.Empty() || lost >= s.Recovered() {
				continue
			}
			if n := len(s.Spared); n > 0 && s.Spared[n-1].LostUntil == lost && bytes.Equal(s.Spared[n-1].Span.End, part.Start) {
				s.Spared[n-1].Span.End = part.End
			} else {
				s.Spared = append(s.Spared, &Spared{Span: wire.NewSpan(part), LostUntil: lost})
			}
		}
	}
}

// OutcomesFrom returns the time after which neither a loss nor a restore has left a transaction's outcome unknown (X7).
func (s *State) OutcomesFrom() hlc.Timestamp { return max(s.LostUntil, s.RestoredUntil) }
