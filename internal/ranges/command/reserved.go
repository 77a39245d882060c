package command

import (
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
