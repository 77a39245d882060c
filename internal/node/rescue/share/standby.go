package share

import (
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// Standby is how far a replica, or a store's policy, has seen a standby's job come. The zero value has seen none.
type Standby struct {
	Job                        uint64        `json:",string"`
	Created, Complete, OwnFrom hlc.Timestamp `json:",string"`
	Ended                      bool
	// Rejoins says that the job took a cluster with rows back, and GivingUp that a replica has yet to drop the later ones.
	Rejoins, GivingUp bool `json:",omitempty"`
}

// StandbyOf returns what a range's state says. That may be nil.
func StandbyOf(s *command.Standby) Standby {
	return Standby{
		Job: s.GetJob(), Created: s.GetCreated(), Complete: s.GetComplete(), OwnFrom: s.GetOwnFrom(),
		Ended: s.GetPhase() == command.Standby_ENDED, Rejoins: s.GetRejoined() != 0, GivingUp: s.GetGivingUp(),
	}
}

// Follows reports whether a job has begun and not ended.
func (s Standby) Follows() bool { return s.Job != 0 && !s.Ended }

// Missed reports whether s dates from before an end.
func (s Standby) Missed(end Standby) bool {
	return s.Created < end.Created || s.Created == end.Created && s.Follows()
}

// End lets a changed range that has missed this end take writes, as the others do (S9).
func (s Standby) End(m *command.Machine) {
	if !keys.BackedUp.Overlaps(m.State.Range.Span()) || !StandbyOf(m.State.Standby).Missed(s) {
		return
	}
	m.State.Standby = &command.Standby{
		Job: s.Job, Created: s.Created, Phase: command.Standby_ENDED, Complete: s.Complete, Shown: s.Complete, OwnFrom: s.OwnFrom,
	}
	m.Progress.Written = m.Progress.Floor // It may have mirrored versions after its complete time.
}

// enlist gives a changed range to the standby whose start it has missed, or that it has no state from. As an ordinary
// range it would take writes, and call the primary's rows absent (S1, S2).
func (s *Share) enlist(m *command.Machine) {
	if keys.BackedUp.Overlaps(m.State.Range.Span()) && m.State.Standby.GetCreated() < s.Unloaded.GetCreated() {
		m.State.Standby = s.Unloaded.CloneVT()
	}
}
