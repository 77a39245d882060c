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

// Recovered returns the time up to which the range may have lost versions that could otherwise be read, or zero. Ranges of
// own IDs report a loss by OutcomesFrom alone, since an earlier release may have left a restore's time in their LostUntil.
func (s *State) Recovered() hlc.Timestamp {
	if s.LostUntil < s.Deepest() || keys.Txns.Contains(s.Range.Start) {
		return 0
	}
	return s.LostUntil
}

// OutcomesFrom returns the time after which neither a loss nor a restore has left a transaction's outcome unknown (X7).
func (s *State) OutcomesFrom() hlc.Timestamp { return max(s.LostUntil, s.RestoredUntil) }
