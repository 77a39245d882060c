package command

import (
	"slices"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// RestoredOver returns a restore that had reserved some of the keys at a time, and has committed since, or nil.
func (s *State) RestoredOver(keys span.Span, ts hlc.Timestamp) *Import {
	for _, imp := range s.Imports {
		if imp.Reserves() && imp.Phase == Import_COMMITTED && imp.Opened <= ts && ts < imp.Timestamp && imp.overlaps(keys.Start, keys.End) {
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
