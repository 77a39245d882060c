package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
)

var commitFromRefusal = probe.New("commit_learnt_from_refused_vote")

// In Raft only a leader says what is committed. That can leave a range with a live majority and no
// leader: a candidate that does not know that a joint configuration has ended needs the vote of the
// replica that left it, which refuses because its log is longer, and as a learner cannot campaign. So
// a refusal names the last entry that its sender has applied.

func refusesVote(m *wire.RangeMessage) bool { return answersCandidate(m) && m.Reject }

func (g *Group) outgoing(m *raftpb.Message) *wire.RangeMessage {
	out := toWire(g.id.Range, m)
	if p := g.machine.Progress; refusesVote(out) {
		out.Commit, out.LogTerm = p.Index, p.Term
	}
	return out
}

// learnCommit commits up to the entry that a refusal names, if the log has it. That ends this campaign.
func (g *Group) learnCommit(m *wire.RangeMessage) {
	s := g.node.BasicStatus()
	// While Raft has writes to hand over, the log may not be what Raft holds.
	if s.Lead != 0 || m.Commit <= s.GetCommit() || g.node.HasReady() {
		return
	}
	if term, err := g.log.Term(m.Commit); err == nil && term == m.LogTerm {
		commitFromRefusal.Hit()
		heartbeat := &wire.RangeMessage{Type: int32(raftpb.MsgHeartbeat), To: g.id.Serial, Term: max(s.GetTerm(), m.Term), Commit: m.Commit}
		g.step(fromWire(heartbeat))
	}
}
