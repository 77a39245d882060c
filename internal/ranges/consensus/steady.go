package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/slab"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// Beyond these bounds a group is not steady.
const (
	maxFollowers = 4
	// maxAppendBytes bounds one message's entries.
	maxAppendBytes = 256 << 10
	// maxUnackedBytes bounds what a leader sends before its followers have all caught up again.
	maxUnackedBytes = 4 << 20
	// maxUnappliedBytes bounds the entries in memory.
	maxUnappliedBytes = 16 << 20
	entryOverhead     = 128
)

// clumpBytes is how much a follower may be left to gather before it applies. A range's rows are neighbours in the
// engine, so those of several entries share their cache misses.
const clumpBytes = 6 << 10

type role uint8

const (
	following role = iota
	// succeeding is a candidate that waits only for the last leader's vote and its own (see handoff.go).
	succeeding
	leading
)

// steady is Raft while nothing goes wrong: logs only grow, every append fits the end of its follower's log, and
// the voters stay the same. It sends and takes Raft's own messages, so each replica is steady or not by itself.
//
// It does no I/O. A method that returns false has changed nothing, and the case is one for etcd's Raft.
type steady struct {
	id     raftlog.GroupID
	state  raftlog.HardState
	role   role
	leader uint32
	last   raftlog.Position
	// synced is the last index that is durable here.
	synced uint64
	// tail holds the entries that have not been given out as committed.
	tail           []raftlog.Entry
	unappliedBytes int

	// A leader or a successor has followers. Entries from termStart on are of its own term.
	followers    []follower
	termStart    uint64
	unackedBytes int
	// aside is the follower that is sent nothing, if any, whose log is thought to end at asideHas (see aside.go).
	aside    uint32
	asideHas uint64
	// announced is the commit index that followers were last sent, and unannouncedBytes the entries proposed since.
	announced        uint64
	unannouncedBytes int
	// A successor waits for these two.
	votedForSelf, votedFor bool

	effects

	// The lists start here, so that they take no cache misses of their own while they are short.
	tailRoom      [3]raftlog.Entry
	followersRoom [2]follower
	mailRoom      [3]*wire.RangeMessage

	pairing pairing
	resent  resent
}

type follower struct {
	serial uint32
	match  uint64
}

// effects is what steady wants done.
type effects struct {
	// unwritten counts the entries at the end of the tail that the log has yet to be given.
	unwritten int
	mail      []*wire.RangeMessage
	// reply is to be sent once the state and all entries are durable. A later one replaces it.
	reply       *wire.RangeMessage
	roleChanged bool
}

func (s *steady) message(t raftpb.MessageType, to uint32) *wire.RangeMessage {
	return &wire.RangeMessage{Range: s.id.Range, From: s.id.Serial, To: to, Type: int32(t), Term: s.state.Term}
}

func (s *steady) step(m *wire.RangeMessage) bool {
	t := raftpb.MessageType(m.Type)
	switch answer := t == raftpb.MsgAppResp || t == raftpb.MsgHeartbeatResp || t == raftpb.MsgVoteResp; {
	case m.Term < s.state.Term && (t == raftpb.MsgApp || t == raftpb.MsgHeartbeat):
		// The term alone tells a deposed leader that it is one.
		s.mail = append(s.mail, s.message(raftpb.MsgAppResp, m.From))
		return true
	case m.Term < s.state.Term:
		return answer
	case t == raftpb.MsgApp:
		return s.accept(m)
	case t == raftpb.MsgHeartbeat:
		return s.heartbeat(m)
	case m.Term > s.state.Term:
		return false
	case t == raftpb.MsgTimeoutNow:
		return false // Group.Step has offered it to succeed
	case t == raftpb.MsgVoteResp:
		s.countVote(m)
		return true
	case !answer || s.role != leading:
		return answer
	}
	return s.answered(m)
}

// follow acknowledges the sender of an append or a heartbeat as the leader of its term.
func (s *steady) follow(m *wire.RangeMessage) {
	if m.Term > s.state.Term {
		s.state.Term, s.state.Vote = m.Term, 0
	}
	s.leader = m.From
}

func (s *steady) accept(m *wire.RangeMessage) bool {
	if s.role != following || m.Index != s.last.Index || m.LogTerm != s.last.Term || s.unappliedBytes > maxUnappliedBytes ||
		slices.ContainsFunc(m.Entries, func(e *wire.Entry) bool { return raftpb.EntryType(e.Type) != raftpb.EntryNormal }) {
		return false
	}
	s.follow(m)
	for _, e := range m.Entries {
		s.append(raftlog.Entry{Index: e.Index, Term: e.Term, Data: e.Data})
	}
	s.state.Commit = max(s.state.Commit, min(m.Commit, s.last.Index))
	if !m.Notice {
		s.reply = s.message(raftpb.MsgAppResp, m.From)
		s.reply.Index = s.last.Index
	}
	return true
}

func (s *steady) heartbeat(m *wire.RangeMessage) bool {
	if s.role != following || m.Commit > s.last.Index {
		return false
	}
	s.follow(m)
	s.state.Commit = max(s.state.Commit, m.Commit)
	if !m.Notice {
		s.mail = append(s.mail, s.message(raftpb.MsgHeartbeatResp, m.From))
	}
	return true
}

func (s *steady) append(e raftlog.Entry) {
	s.tail, s.last = append(s.tail, e), raftlog.Position{Index: e.Index, Term: e.Term}
	s.unwritten++
	s.unappliedBytes += sizeOf(e)
}

func sizeOf(e raftlog.Entry) int { return entryOverhead + len(e.Data) }

// answered takes a follower's answer to an append or a heartbeat of this term.
func (s *steady) answered(m *wire.RangeMessage) bool {
	f := s.follower(m.From)
	if f == nil || m.Index > s.last.Index {
		return false
	}
	if m.Reject {
		return s.setAside(f.serial, m.RejectHint)
	}
	if raftpb.MessageType(m.Type) == raftpb.MsgAppResp {
		f.match = max(f.match, m.Index)
		s.commit()
	} else if f.match < s.last.Index && f.serial != s.aside {
		// The follower acknowledges this, or refuses it because an append was lost.
		s.mail = append(s.mail, s.appendTo(f.serial, s.last, nil))
	}
	return true
}

// commit advances the commit index to the last entry of this term that a majority has synced.
func (s *steady) commit() {
	matches := append(make([]uint64, 0, 1+maxFollowers), s.synced)
	for _, f := range s.followers {
		matches = append(matches, f.match)
	}
	slices.Sort(matches)
	if index := matches[(len(matches)-1)/2]; index >= s.termStart {
		s.state.Commit = max(s.state.Commit, index)
	}
	for f := range s.active {
		if f.match < s.last.Index {
			return
		}
	}
	s.unackedBytes = 0
}

func (s *steady) appendTo(follower uint32, after raftlog.Position, entries []*wire.Entry) *wire.RangeMessage {
	m := s.message(raftpb.MsgApp, follower)
	m.Index, m.LogTerm, m.Commit, m.Entries = after.Index, after.Term, s.state.Commit, entries
	return m
}

// propose gives entries their positions, and sends them to all followers.
func (s *steady) propose(entries []raftlog.Entry, announce bool) bool {
	size := 0
	for _, e := range entries {
		size += entryOverhead + len(e.Data)
		if e.Type != raftpb.EntryNormal {
			return false
		}
	}
	if s.role != leading || size > maxAppendBytes || s.unackedBytes > maxUnackedBytes || s.unappliedBytes > maxUnappliedBytes {
		return false
	}
	s.unackedBytes += size
	s.unannouncedBytes += size
	s.replicate(entries, announce)
	return true
}

func (s *steady) replicate(entries []raftlog.Entry, announce bool) {
	after, sent := s.last, make([]*wire.Entry, len(entries))
	for i, e := range entries {
		e.Term, e.Index = s.state.Term, s.last.Index+1
		sent[i] = &wire.Entry{Index: e.Index, Term: e.Term, Data: e.Data}
		s.append(e)
	}
	if announce || s.unannouncedBytes > clumpBytes {
		s.announced, s.unannouncedBytes = s.state.Commit, 0
	}
	for f := range s.active {
		m := s.appendTo(f.serial, after, sent)
		m.Commit, s.mail = s.announced, append(s.mail, m)
	}
}

// announce tells followers what is committed, if that is news.
func (s *steady) announce() {
	if !s.owesCommit() {
		return
	}
	for f := range s.active {
		m := s.appendTo(f.serial, s.last, nil)
		m.Notice, s.mail = true, append(s.mail, m)
	}
	s.announced = s.state.Commit
}

func (s *steady) owesCommit() bool { return s.role == leading && s.announced < s.state.Commit }

// probe sends a leader's heartbeats.
func (s *steady) probe() {
	if s.role != leading {
		return
	}
	for f := range s.active {
		m := s.message(raftpb.MsgHeartbeat, f.serial)
		m.Commit, s.mail = min(f.match, s.state.Commit), append(s.mail, m)
	}
}

// stored is told that the state of a term, and the entries up to an index, are durable.
func (s *steady) stored(term, index uint64) {
	s.synced = index
	switch {
	case s.role == leading:
		s.commit()
	case s.role == succeeding && term == s.state.Term:
		s.votedForSelf = true
		s.leadIfElected()
	}
}

// awaitsStored reports whether a commit, an application or an election may be waiting for nothing but the disk.
func (s *steady) awaitsStored() bool {
	return s.role == succeeding || s.state.Commit > s.synced || s.role == leading &&
		(len(s.followers) == 0 || slices.ContainsFunc(s.followers, func(f follower) bool { return f.match > s.synced }))
}

// takeCommitted appends the entries that may be applied now, once each.
func (s *steady) takeCommitted(committed []raftlog.Entry) []raftlog.Entry {
	first := s.last.Index + 1 - uint64(len(s.tail))
	n := int(max(min(s.state.Commit, s.synced)+1, first) - first)
	if n > 0 {
		committed = append(committed, s.tail[:n]...)
		s.tail = slab.DropFirst(s.tail, n, s.tailRoom[:])
	}
	return committed
}

func (s *steady) applied(entries []raftlog.Entry) {
	for _, e := range entries {
		s.unappliedBytes -= sizeOf(e)
	}
}
