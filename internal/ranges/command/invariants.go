package command

import (
	"bytes"
	"fmt"

	"github.com/tallowmere/waybill/internal/base/keys"
)

// checkSuccessor says why no command may replace the state with next. A holder computes a whole new state, so one that
// it made from a stale copy would undo another command in silence.
func (s *State) checkSuccessor(next *State) error {
	if next.Range.Id != s.Range.Id || !bytes.Equal(next.Range.Start, s.Range.Start) {
		return fmt.Errorf("range %d at %q became range %d at %q", s.Range.Id, keys.Veiled(s.Range.Start), next.Range.Id, keys.Veiled(next.Range.Start))
	}
	if was, is := s.Standby, next.Standby; was != nil && was.Job == is.GetJob() && is.Phase < was.Phase || was.GetComplete() != 0 && was.Job != is.GetJob() && !is.GetGivingUp() {
		return fmt.Errorf("range %d: the standby went back from %v to %v", s.Range.Id, was, is)
	}
	for _, field := range []struct {
		name     string
		from, to uint64
	}{
		{"generation", s.Range.Generation, next.Range.Generation},
		{"horizon", s.Horizon, next.Horizon},
		{"lost_until", s.LostUntil, next.LostUntil},
		{"loss_found", s.LossFound, next.LossFound},
		{"restored_until", s.RestoredUntil, next.RestoredUntil},
		{"stopped", s.Stopped, next.Stopped},
		{"imports_forgotten", s.ImportsForgotten, next.ImportsForgotten},
	} {
		if field.to < field.from {
			return fmt.Errorf("range %d: %s fell from %d to %d", s.Range.Id, field.name, field.from, field.to)
		}
	}
	return nil
}
