package consensus

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

var electedInPair = probe.New("election_without_raft_node")

// When one of three voters is lost, the two that are left hold Raft's poll and vote without a node, and stay steady. A lost
// zone leaves thousands of such elections. Any other, and every refusal of a vote, is left to etcd's Raft.

// pairing is a steady group's latest campaign.
type pairing struct {
	term            uint64
	partner, absent uint32
}

// CampaignWithout is Campaign for a replica that expects no answer from one of the others.
func (g *Group) CampaignWithout(absent uint32) {
	s, d := &g.steady, g.machine.State.Range
	if g.node != nil || s.role != following || !pairIsMajority(d) || len(d.Replicas) != 3 {
		g.Campaign()
		return
	}
	s.leader, s.pairing = 0, pairing{term: s.state.Term + 1, absent: absent}
	for _, r := range d.Replicas {
		if r.Serial != absent && r.Serial != s.id.Serial {
			s.pairing.partner = r.Serial
		}
	}
	s.mail = append(s.mail, s.request(raftpb.MsgPreVote))
	g.carryOut()
}

func (s *steady) request(t raftpb.MessageType) *wire.RangeMessage {
	m := s.message(t, s.pairing.partner)
	m.Term, m.Index, m.LogTerm = s.pairing.term, s.last.Index, s.last.Term
	return m
}

// elect takes a message of an election, as a voter or as the candidate.
func (s *steady) elect(m *wire.RangeMessage) bool {
	if AsksForVote(m) {
		return s.grant(m)
	}
	if !GrantsVote(m) || m.Term != s.pairing.term || m.From != s.pairing.partner || m.Handoff {
		return false
	}
	switch promise := isPreVote(m); {
	case promise && s.role == following && s.leader == 0 && m.Term == s.state.Term+1:
		s.vote(succeeding, s.id.Serial)
		s.followers = append(s.followers, follower{serial: s.pairing.partner}, follower{serial: s.pairing.absent})
		s.aside, s.asideHas, s.announced = s.pairing.absent, 0, s.state.Commit
		// The request waits for the disk. After a crash, its answer could otherwise elect a shorter log in the same term.
		s.reply = s.request(raftpb.MsgVote)
	case !promise && s.role == succeeding && m.Term == s.state.Term:
		electedInPair.Hit()
		s.votedFor = true
		s.leadIfElected()
	}
	return true
}

// outruns reports whether this log is longer than a candidate's.
func (s *steady) outruns(request *wire.RangeMessage) bool {
	return cmp.Or(cmp.Compare(request.LogTerm, s.last.Term), cmp.Compare(request.Index, s.last.Index)) < 0
}

// grant gives or promises a vote in a new term, to a candidate whose log is as long as this one.
func (s *steady) grant(request *wire.RangeMessage) bool {
	if s.role != following || request.Term <= s.state.Term || s.outruns(request) {
		return false
	}
	if isPreVote(request) {
		promise := s.message(raftpb.MsgPreVoteResp, request.From)
		promise.Term, s.mail = request.Term, append(s.mail, promise)
		return true
	}
	s.state.Term = request.Term - 1
	s.vote(following, request.From)
	s.reply = s.message(raftpb.MsgVoteResp, request.From)
	return true
}
