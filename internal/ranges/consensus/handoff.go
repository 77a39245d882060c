package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// A steady leader hands off by voting for its successor in the next term without being asked. Among three voters
// those two votes are a majority, so there is no campaign, and they are synced side by side.
//
// A voter must know that the candidate's log is as long as its own. Here the successor sees to that: the order
// names the end of the leader's log, and only a replica whose log ends there counts the vote (R7).

// pairIsMajority reports whether any two of a range's replicas can elect one of them.
func pairIsMajority(d *wire.Descriptor) bool { return d.Settled() && len(d.Replicas) <= 3 }

func (s *steady) handOff(to uint32, d *wire.Descriptor) bool {
	if s.role != leading || to == s.aside || !pairIsMajority(d) {
		return false
	}
	order := s.message(raftpb.MsgTimeoutNow, to)
	order.Handoff, order.Index, order.LogTerm, order.Commit = true, s.last.Index, s.last.Term, s.state.Commit
	s.mail = append(s.mail, order)
	s.vote(following, to)
	s.reply = s.message(raftpb.MsgVoteResp, to)
	s.reply.Handoff = true
	return true
}

// vote begins the next term.
func (s *steady) vote(as role, candidate uint32) {
	s.state.Term++
	s.state.Vote, s.role, s.leader, s.roleChanged = uint64(candidate), as, 0, true
	s.followers, s.aside, s.votedForSelf, s.votedFor = s.followersRoom[:0], 0, false, false
}

// succeed acts on a leader's order.
func (s *steady) succeed(order *wire.RangeMessage, d *wire.Descriptor) bool {
	if !order.Handoff || s.role != following || order.Term != s.state.Term || !pairIsMajority(d) ||
		s.last != (raftlog.Position{Index: order.Index, Term: order.LogTerm}) {
		return false
	}
	s.state.Commit, s.pairing = max(s.state.Commit, order.Commit), pairing{}
	s.vote(succeeding, s.id.Serial)
	for _, r := range d.Replicas {
		if r.Serial != s.id.Serial {
			s.followers = append(s.followers, follower{serial: r.Serial})
		}
	}
	return true
}

// ignores reports whether a successor drops a message that etcd's Raft would only refuse or drop. To start a node for that
// would end its election. A store that returns sends such messages in all its ranges.
func (s *steady) ignores(m *wire.RangeMessage) bool {
	switch t := raftpb.MessageType(m.Type); {
	case s.role != succeeding:
		return false
	case AsksForVote(m):
		return m.Term <= s.state.Term || IsPoll(m) && s.outruns(m)
	case t == raftpb.MsgPreVoteResp:
		return m.Term <= s.state.Term
	default:
		return t == raftpb.MsgTimeoutNow && m.Term < s.state.Term
	}
}

// countVote takes the last leader's vote. A candidate that began the term by its own campaign has compared no logs, and must not.
func (s *steady) countVote(m *wire.RangeMessage) {
	if s.role == succeeding && m.Handoff && s.pairing.term != s.state.Term {
		s.votedFor = true
		s.leadIfElected()
	}
}

func (s *steady) leadIfElected() {
	if s.votedForSelf && s.votedFor {
		s.role, s.leader, s.roleChanged = leading, s.id.Serial, true
		s.termStart, s.unackedBytes = s.last.Index+1, 0
	}
}
