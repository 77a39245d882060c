package consensus

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// A steady leader may set one follower aside, if the others are enough for a majority. It sends that one nothing, and
// stays steady. So a lost node costs the others no more than a live one, and when it returns, its ranges can catch up
// a few at a time. A follower that refuses an append is set aside too.

// Aside returns the follower that is set aside, or zero, and how many entries it lacks.
func (g *Group) Aside() (follower uint32, lacks uint64) {
	if s := &g.steady; g.node == nil && s.aside != 0 {
		return s.aside, s.last.Index - min(s.asideHas, s.last.Index)
	}
	return 0, 0
}

// SetAside tells a leader which follower is absent, or zero if none is. One that is set aside already stays so.
func (g *Group) SetAside(absent uint32) {
	if g.absent = absent; g.node == nil && absent != 0 {
		g.steady.setAside(absent, 0)
	}
}

// Recall has the follower that is set aside catch up.
func (g *Group) Recall() {
	g.absent = 0
	if g.node != nil {
		return
	}
	if resent := g.resend(); !resent {
		g.unsettle(true)
	}
}

// setAside is told where the follower's log ends, if that is known.
func (s *steady) setAside(serial uint32, end uint64) bool {
	f := s.follower(serial)
	if s.role != leading || f == nil || len(s.followers) < 2 || s.aside != 0 && s.aside != serial {
		return false
	}
	s.aside, s.asideHas = serial, max(f.match, end)
	return true
}

// ProbeLaggards is Probe, but a steady leader spares the followers that have its whole log.
func (g *Group) ProbeLaggards() {
	s := &g.steady
	if g.node != nil {
		g.Probe()
		return
	}
	s.probe()
	s.mail = slices.DeleteFunc(s.mail, func(m *wire.RangeMessage) bool { return s.follower(m.To).match == s.last.Index })
	g.carryOut()
}

// Locate tells a leader where a follower's log ends. That matters only for one that is set aside, and may be wrong.
func (g *Group) Locate(follower uint32, end uint64) {
	if s := &g.steady; g.node == nil && s.aside == follower && end != 0 {
		s.setAside(follower, end)
	}
}

// A steady leader itself resends up to mostResent entries. It tries that mostResends times in a row, since the first may only
// find out where the follower's log ends.
const mostResent, mostResends = 256, 2

// resent counts the resends to a follower since it last acknowledged anything.
type resent struct {
	to    follower
	times int
	// blind says that the last one only asked where its log ends.
	blind bool
}

// resend gives the follower that is set aside all that it lacks, if one append can. No other replica then has any work.
func (g *Group) resend() bool {
	s := &g.steady
	f := s.follower(s.aside)
	if f == nil {
		return true
	}
	if s.resent.to != *f || f.match == s.last.Index {
		s.resent = resent{to: *f}
	}
	has := min(cmp.Or(max(s.asideHas, f.match), s.last.Index), s.last.Index)
	term, err := g.log.Term(has)
	if err != nil || s.last.Index-has > mostResent || s.resent.times == mostResends {
		return false
	}
	m := s.appendTo(f.serial, raftlog.Position{Index: has, Term: term}, nil)
	if has < s.last.Index {
		entries, err := g.log.Entries(has+1, s.last.Index+1, maxAppendBytes)
		if err != nil || has+uint64(len(entries)) != s.last.Index {
			return false
		}
		m.Entries = entriesToWire(entries)
	}
	m.Notice = f.match == s.last.Index
	s.aside, s.mail = 0, append(s.mail, m)
	s.resent.times, s.resent.blind = s.resent.times+1, max(s.asideHas, f.match) == 0
	g.carryOut()
	return true
}

func (s *steady) follower(serial uint32) *follower {
	if i := slices.IndexFunc(s.followers, func(f follower) bool { return f.serial == serial }); i >= 0 {
		return &s.followers[i]
	}
	return nil
}

// active yields the followers that are not set aside.
func (s *steady) active(yield func(follower) bool) {
	for _, f := range s.followers {
		if f.serial != s.aside && !yield(f) {
			return
		}
	}
}
