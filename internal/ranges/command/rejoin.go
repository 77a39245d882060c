package command

import (
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

var errGivenUp = api.Errorf(api.Code_ABORTED, "the transaction had committed, but the cluster gave it up when it rejoined its backup")

// Shares reports whether the range has, for some keys, the very history up to a time that a chain goes on from (S14). It has
// either witnessed one of the links that end at the given times, or else was promoted at that time.
func (s *State) Shares(at hlc.Timestamp, linkEnds []hlc.Timestamp, keys span.Span) bool {
	if len(linkEnds) == 0 {
		return s.Standby.GetOwnFrom() != 0 && s.Standby.Complete == at
	}
	return slices.ContainsFunc(linkEnds, func(end hlc.Timestamp) bool { return s.HasWitnessed(end, keys) })
}

// Rejoined returns a copy of the state as that of a standby which has every version up to a time, and may have been read until a later one.
// The imports that committed in between count as aborted, since their rows may be stored below that time (S15).
func (s *State) Rejoined(job, created uint64, at, readUntil hlc.Timestamp) *State {
	next := s.CloneVT()
	next.Blanks = JoinBlanks(next.Blanks, s.Unnoted())
	next.EarlierStandbys = slices.DeleteFunc(slices.Collect(next.standbys), func(r *Standby) bool { return r.GetOwnFrom() == 0 })
	// Those before a rejoin that has left the history speak of no time that can be read.
	if i := slices.IndexFunc(next.EarlierStandbys, func(r *Standby) bool { return r.Rejoined < s.Deepest() }); i >= 0 {
		next.EarlierStandbys = next.EarlierStandbys[:i+1]
	}
	next.Standby = &Standby{
		Job: job, Created: created, Complete: at, Shown: at, EmptyUntil: readUntil, CompletedEarly: []hlc.Timestamp{at},
		Rejoined: at, GivingUp: true,
	}
	if earlier := s.Standby; earlier.GetComplete() == at { // Keys that came late have no more of a past than they had.
		next.Standby.MirroredFrom, next.Standby.Widened = earlier.MirroredFrom, earlier.CloneVT().Widened
	}
	for _, imp := range next.Imports {
		if imp.Phase == Import_COMMITTED && imp.Timestamp > at {
			imp.Phase, imp.Learnt = Import_FENCED, 0
		}
	}
	return next
}

// standbys yields the range's records of standbys, newest first.
func (s *State) standbys(yield func(*Standby) bool) {
	if s.Standby != nil && yield(s.Standby) {
		slices.Values(s.EarlierStandbys)(yield)
	}
}

// gaveUp reports whether a rejoin has removed what the cluster itself committed at a time.
func (s *State) gaveUp(ts hlc.Timestamp) bool {
	for r := range s.standbys {
		if r.Rejoined != 0 && r.Rejoined < ts && ts <= r.EmptyUntil {
			return true
		}
	}
	return false
}
