package command

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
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

// Recovered returns the time up to which a recovery may have cost the range versions, or zero. Among users' keys and
// the cluster's own tables, nothing else raises KnownFrom past Oldest.
func (s *State) Recovered() hlc.Timestamp {
	if s.KnownFrom < s.Deepest() || keys.Txns.Contains(s.Range.Start) {
		return 0
	}
	return s.KnownFrom
}

// MayLack reports whether someone who read at ts may have seen versions that the range does not have. That it has
// none after ts then proves nothing.
func (s *State) MayLack(ts hlc.Timestamp) bool {
	return ts < s.KnownFrom && ts < s.Recovered() || s.Standby.GaveUp(ts)
}
