package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

var commitFromRefusal = probe.New("commit_learnt_from_refused_vote")

// In Raft only a leader says what is committed. That can leave a range with a live majority and no
// leader: a candidate that does not know that a joint configuration has ended needs the vote of the
// replica that left it, which refuses because its log is longer, and as a learner cannot campaign. So
// a refusal names the last entry that its sender has applied. So does a request for votes: a candidate in doubt
// needs them all (R6), also that of a replica with a longer log which does not know yet that it is no learner any more.

func refusesVote(m *wire.RangeMessage) bool { return answersCandidate(m) && m.Reject }

func (g *Group) outgoing(m *raftpb.Message) *wire.RangeMessage {
	out := toWire(g.id.Range, m)
	if p := g.machine.Progress; refusesVote(out) {
		out.Commit, out.LogTerm = p.Index, p.Term
	} else if AsksForVote(out) {
		out.Commit, out.RejectHint = p.Index, p.Term
	}
	return out
}

// learnCommit commits up to the entry that a refusal or a request names, if the log has it. That ends any campaign.
func (g *Group) learnCommit(m *wire.RangeMessage) {
	s := g.node.BasicStatus()
	entryTerm, term := m.LogTerm, max(s.GetTerm(), m.Term)
	if AsksForVote(m) && g.isLearner() {
		entryTerm, term = m.RejectHint, s.GetTerm()
	} else if !refusesVote(m) || s.Lead != 0 {
		return
	}
	// While Raft has writes to hand over, the log may not be what Raft holds.
	if m.Commit <= s.GetCommit() || g.node.HasReady() {
		return
	}
	if stored, err := g.log.Term(m.Commit); err == nil && stored == entryTerm {
		commitFromRefusal.Hit()
		heartbeat := &wire.RangeMessage{Type: int32(raftpb.MsgHeartbeat), To: g.id.Serial, Term: term, Commit: m.Commit}
		g.step(fromWire(heartbeat))
	}
}

func (g *Group) isLearner() bool {
	return slices.ContainsFunc(g.machine.State.Range.Replicas, func(r *wire.Replica) bool {
		return r.Serial == g.id.Serial && r.Role == wire.Replica_LEARNER
	})
}
