package consensus

import "github.com/tallowmere/waybill/internal/storage/raftlog"

// A follower that cannot keep up may stay aside, and get what has committed in portions. Those are ordinary appends.

// Withhold is SetAside for a follower that has been sent each entry so far.
func (g *Group) Withhold(follower uint32) {
	g.absent = follower
	if s := &g.steady; g.node == nil && s.aside != follower {
		s.setAside(follower, s.last.Index)
	}
}

// SendPortion sends the follower that is set aside the next committed entries that fit in one append, if there are any.
// It returns the index up to which that follower will then know the log to be committed.
// It fails if the log does not reach back so far.
func (g *Group) SendPortion() (upTo uint64, ok bool) {
	s := &g.steady
	f := s.follower(s.aside)
	if g.node != nil || f == nil {
		return 0, false
	}
	has := min(max(s.asideHas, f.match), s.last.Index)
	term, err := g.log.Term(has)
	if err != nil {
		return 0, false
	}
	m := s.appendTo(f.serial, raftlog.Position{Index: has, Term: term}, nil)
	if has < s.state.Commit {
		entries, err := g.log.Entries(has+1, s.state.Commit+1, maxAppendBytes)
		if err != nil {
			return 0, false
		}
		m.Entries = entriesToWire(entries)
	}
	s.asideHas = has + uint64(len(m.Entries))
	m.Notice = f.match == s.asideHas
	s.mail = append(s.mail, m)
	g.carryOut()
	return min(s.asideHas, s.state.Commit), true
}

// Supply has a new steady leader send a follower the entries of earlier terms that it says it lacks, if one append holds them.
// That saves the round trips in which etcd's Raft would find this out. If the follower's log differs, it refuses them as usual.
func (g *Group) Supply(follower uint32, end uint64) {
	s := &g.steady
	f := s.follower(follower)
	if g.node != nil || s.role != leading || f == nil || f.match != 0 || follower == s.aside || end == 0 || end+1 >= s.termStart {
		return
	}
	term, err := g.log.Term(end)
	if err != nil {
		return
	}
	entries, err := g.log.Entries(end+1, s.last.Index+1, maxAppendBytes)
	if err == nil && end+uint64(len(entries)) == s.last.Index {
		s.mail = append(s.mail, s.appendTo(follower, raftlog.Position{Index: end, Term: term}, entriesToWire(entries)))
		g.carryOut()
	}
}
