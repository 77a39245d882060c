package command

import "github.com/tallowmere/waybill/internal/base/hlc"

// AsStandby returns the range's standing as part of a standby, or nil if it takes writes.
func (s *State) AsStandby() *Standby {
	if s.Standby.GetPhase() == Standby_ENDED {
		return nil
	}
	return s.Standby
}

// WithStandby returns a copy of the state in which change was made to its Standby, which it must have.
func (s *State) WithStandby(change func(*Standby)) *State {
	next := s.CloneVT()
	change(next.Standby)
	return next
}

// Serves reports whether a read at ts would see a state that the primary had, or the one at the promotion (S2).
func (s *Standby) Serves(ts hlc.Timestamp) bool {
	return ts <= s.Complete || s.Phase == Standby_RELEASED
}

// agrees reports whether two ranges have come equally far, as they must have to merge. Either may be nil.
func (s *Standby) agrees(other *Standby) bool {
	return s.GetJob() == other.GetJob() && s.GetPhase() == other.GetPhase() && s.GetComplete() == other.GetComplete() && s.GetShown() == other.GetShown() &&
		s.GetGivingUp() == other.GetGivingUp()
}

// outdates reports whether a link that ends at a time was begun before the cluster got rows as a standby. Those lie under
// the primary's timestamps, where no sequel of the link would look for them. The standby may be nil.
func (s *Standby) outdates(end hlc.Timestamp) bool {
	return s.GetComplete() != 0 && (s.Phase != Standby_ENDED || end < s.OwnFrom)
}
