package command

import (
	"slices"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// ReservedBy reports whether the import is a restore that had reserved its keys at a time.
func (imp *Import) ReservedBy(ts hlc.Timestamp) bool { return imp.Reserves() && imp.Opened <= ts }

// LastRestored returns the latest time at which a restore that reserved its keys has committed, or zero.
func (s *State) LastRestored() (last hlc.Timestamp) {
	for _, imp := range s.Imports {
		if imp.Reserves() && imp.Phase == Import_COMMITTED {
			last = max(last, imp.Timestamp)
		}
	}
	return last
}

// RestoredOver returns a restore that had reserved some of the keys at a time, and has committed since, or nil.
func (s *State) RestoredOver(keys span.Span, ts hlc.Timestamp) *Import {
	return s.CommittedAfter(keys, ts, func(imp *Import) bool { return imp.ReservedBy(ts) })
}

// CommittedAfter returns an import of some of the keys that matches and has committed after a time, or nil.
func (s *State) CommittedAfter(keys span.Span, ts hlc.Timestamp, match func(*Import) bool) *Import {
	for _, imp := range s.Imports {
		if imp.Phase == Import_COMMITTED && ts < imp.Timestamp && match(imp) && imp.overlaps(keys.Start, keys.End) {
			return imp
		}
	}
	return nil
}

// RestoresAbove reports whether a restore has been promised or committed at a later time than ts.
func (s *State) RestoresAbove(ts hlc.Timestamp) bool {
	return slices.ContainsFunc(s.Imports, func(imp *Import) bool {
		return imp.Reserves() && (imp.Promised() || imp.Phase == Import_COMMITTED) && ts < imp.Timestamp
	})
}
