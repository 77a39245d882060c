package consensus

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// Voters tell each other of their logs for hedged reads, and so learn without the leader what is committed.

// Tell describes the log. It leaves out how far that is durable, unless the group is in the given term.
func (g *Group) Tell(term uint64) *wire.Telling {
	t, s := &wire.Telling{Needed: g.LastIndex()}, &g.steady
	if g.node != nil {
		return t
	}
	for i := len(s.tail) - 1; i >= 0 && is(s.tail[i], onlyMovesLease); i-- {
		t.Needed--
	}
	t.LastTerm, t.Commit = s.last.Term, s.state.Commit
	if s.last.Term == s.state.Term && s.state.Term == term {
		t.Synced = s.synced
	}
	return t
}

// Heed commits what the tellings of different voters show to be committed, and reports whether that is news. They may be of any age.
// A leader goes by acknowledgements alone, since it vouches on the strength of what it has committed (H6).
func (g *Group) Heed(tellings []*wire.Telling, majority int) bool {
	s := &g.steady
	if g.node != nil || s.role != following {
		return false
	}
	before := s.state.Commit
	var synced []uint64
	for _, t := range tellings {
		// Of two logs that end in the same term, one begins with the other.
		if t.LastTerm == s.last.Term {
			s.state.Commit = max(s.state.Commit, min(t.Commit, s.last.Index))
			synced = append(synced, t.Synced)
		}
	}
	slices.Sort(synced)
	if len(synced) >= majority {
		s.agree(synced[len(synced)-majority])
	}
	return s.state.Commit > before
}

// agree is told that a majority has had the log durable up to an index, in the term of its last entry. As for a leader,
// that commits only an entry of this term (H3). A change of the range's state is left to the leader, which acts on it first.
func (s *steady) agree(index uint64) {
	for _, e := range s.tail {
		switch {
		case e.Index <= s.state.Commit:
		case e.Index > index || !is(e, keepsState):
			return
		case e.Term == s.last.Term:
			s.state.Commit = e.Index
		}
	}
}

// is reports whether an entry can be read, and has no command or one that matches.
func is(e raftlog.Entry, match func(*command.Command) bool) bool {
	c, err := Decode(e)
	if c == nil {
		return err == nil
	}
	defer c.ReturnToVTPool()
	return match(c)
}

func keepsState(c *command.Command) bool { return c.State == nil && !c.Slow() }

func onlyMovesLease(c *command.Command) bool {
	return (c.Acquire != nil || c.ReleaseTo != 0) && keepsState(c) && len(c.Writes) == 0
}
