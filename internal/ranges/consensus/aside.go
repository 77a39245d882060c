package consensus

import "slices"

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
	if g.absent = 0; g.node == nil && !g.steady.recall() {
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

func (s *steady) recall() bool {
	if f := s.follower(s.aside); f != nil && f.match < s.last.Index {
		return false
	}
	s.aside, s.announced = 0, 0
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
