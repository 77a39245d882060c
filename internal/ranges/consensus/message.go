package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// Purpose is what a Raft message means for leases.
type Purpose int

const (
	// Replication has no bearing on who leads.
	Replication Purpose = iota
	// Ballot asks for a vote, or answers such a request.
	Ballot
	// HandoffOrder is a leader's order to campaign.
	HandoffOrder
	// HandoffBallot asks for a vote on such an order.
	HandoffBallot
)

// PurposeOf classifies a Raft message.
func PurposeOf(m *wire.RangeMessage) Purpose {
	switch raftpb.MessageType(m.Type) {
	case raftpb.MsgTimeoutNow:
		return HandoffOrder
	case raftpb.MsgVote, raftpb.MsgPreVote, raftpb.MsgVoteResp, raftpb.MsgPreVoteResp:
		if string(m.Context) == "CampaignTransfer" {
			return HandoffBallot
		}
		return Ballot
	default:
		return Replication
	}
}

// AsksForVote reports whether a Raft message comes from a candidate.
func AsksForVote(m *wire.RangeMessage) bool {
	t := raftpb.MessageType(m.Type)
	return t == raftpb.MsgVote || t == raftpb.MsgPreVote
}

// GrantsVote reports whether a Raft message gives or promises a vote.
func GrantsVote(m *wire.RangeMessage) bool { return answersCandidate(m) && !m.Reject }

// IsHandoffVote reports whether a Raft message is the vote that a leader gives its successor unasked.
func IsHandoffVote(m *wire.RangeMessage) bool {
	return m.Handoff && raftpb.MessageType(m.Type) == raftpb.MsgVoteResp
}

// IsPoll reports whether a Raft message asks for the promise of a vote.
func IsPoll(m *wire.RangeMessage) bool { return raftpb.MessageType(m.Type) == raftpb.MsgPreVote }

// PromisesVote reports whether a Raft message gives such a promise.
func PromisesVote(m *wire.RangeMessage) bool { return GrantsVote(m) && isPreVote(m) }

// isPreVote reports whether a message is of a poll, whose term has not begun.
func isPreVote(m *wire.RangeMessage) bool {
	t := raftpb.MessageType(m.Type)
	return t == raftpb.MsgPreVote || t == raftpb.MsgPreVoteResp && !m.Reject
}

func answersCandidate(m *wire.RangeMessage) bool {
	t := raftpb.MessageType(m.Type)
	return t == raftpb.MsgVoteResp || t == raftpb.MsgPreVoteResp
}

func toWire(rangeID uint64, m *raftpb.Message) *wire.RangeMessage {
	return &wire.RangeMessage{
		Range: rangeID, From: uint32(m.GetFrom()), To: uint32(m.GetTo()), Type: int32(m.GetType()),
		Term: m.GetTerm(), LogTerm: m.GetLogTerm(), Index: m.GetIndex(), Commit: m.GetCommit(),
		Reject: m.GetReject(), RejectHint: m.GetRejectHint(), Context: m.Context, Entries: entriesToWire(m.Entries),
	}
}

func entriesToWire(entries []*raftpb.Entry) (out []*wire.Entry) {
	for _, e := range entries {
		out = append(out, &wire.Entry{Term: e.GetTerm(), Index: e.GetIndex(), Type: int32(e.GetType()), Data: e.Data})
	}
	return out
}

// fromWire points into m, which saves an allocation for each field.
func fromWire(m *wire.RangeMessage) *raftpb.Message {
	out := &struct {
		message  raftpb.Message
		from, to uint64
	}{from: uint64(m.From), to: uint64(m.To)}
	msg := &out.message
	msg.Type, msg.From, msg.To = (*raftpb.MessageType)(&m.Type), &out.from, &out.to
	msg.Term, msg.LogTerm, msg.Index, msg.Commit = &m.Term, &m.LogTerm, &m.Index, &m.Commit
	msg.Reject, msg.RejectHint, msg.Context = &m.Reject, &m.RejectHint, m.Context
	entries := make([]raftlog.Entry, len(m.Entries))
	for i, e := range m.Entries {
		entries[i] = raftlog.Entry{Index: e.Index, Term: e.Term, Type: raftpb.EntryType(e.Type), Data: e.Data}
	}
	msg.Entries = toRaft(entries)
	return msg
}

// toRaft shares only the data.
func toRaft(entries []raftlog.Entry) (converted []*raftpb.Entry) {
	for _, e := range entries {
		converted = append(converted, &raftpb.Entry{Index: &e.Index, Term: &e.Term, Type: &e.Type, Data: e.Data})
	}
	return converted
}
