package consensus

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// Output is what a group wants done.
type Output struct {
	// RoleChanged says that Status may have changed.
	RoleChanged bool
	Messages    []*wire.RangeMessage
	// Write goes to the log if it has a group. Once it and all earlier writes are durable, Held goes
	// to Stored.
	Write raftlog.Write
	Held  Held
	// Committed entries are to be applied in order, and then passed to Applied.
	Committed []*raftpb.Entry
	// Stranded followers are too far behind for the log, and need a copy of the range.
	Stranded []uint32
}

// Held is messages that vouch for a write to the log.
type Held []*raftpb.Message

// Poll returns what the group wants done, if anything. Messages are appended to buffer.
//
// Unless prompt, followers are not sent a message just to tell them that entries are committed. That
// halves an entry's messages; the news goes with the next entry instead.
func (g *Group) Poll(buffer []*wire.RangeMessage, prompt bool) (out Output, ok bool) {
	prompt, g.probing = prompt || g.probing, false
	if !g.node.HasReady() {
		return Output{}, false
	}
	ready := g.node.Ready()
	out.Messages, out.RoleChanged = buffer, ready.SoftState != nil
	for _, m := range ready.Messages {
		switch t := m.GetType(); {
		case t == raftpb.MsgStorageAppend:
			out.Write, out.Held = g.write(m), m.Responses
		case t == raftpb.MsgStorageApply:
			out.Committed = m.Entries
		case t == raftpb.MsgSnap:
			out.Stranded = append(out.Stranded, uint32(m.GetTo()))
		case t == raftpb.MsgApp && len(m.Entries) == 0 && !prompt:
			g.owed = true
		default:
			out.Messages = append(out.Messages, g.outgoing(m))
		}
	}
	return out, true
}

// write leaves a new commit index to go with the next entries. It must be no later than that, or a
// replica could restart with a second change of replicas in its log and not know the first is committed.
func (g *Group) write(m *raftpb.Message) raftlog.Write {
	if m.Term != nil {
		g.state = raftlog.HardState{Term: m.GetTerm(), Vote: m.GetVote(), Commit: m.GetCommit()}
	}
	if len(m.Entries) == 0 && g.state.Term == g.stored.Term && g.state.Vote == g.stored.Vote {
		return raftlog.Write{}
	}
	write := raftlog.Write{Group: g.log, Entries: m.Entries}
	if g.state != g.stored {
		g.stored, write.State = g.state, new(g.state)
	}
	return write
}

// Stored releases held messages: those for this replica take effect, and the others go to send.
func (g *Group) Stored(held Held, send func(*wire.RangeMessage)) {
	for _, m := range held {
		if m.GetTo() == uint64(g.id.Serial) {
			g.step(m)
		} else {
			send(g.outgoing(m))
		}
	}
}
