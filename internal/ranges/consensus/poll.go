package consensus

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// Output is what a group wants done.
type Output struct {
	// RoleChanged says that Status may have changed.
	RoleChanged bool
	Messages    []*wire.RangeMessage
	// Held, unless it is empty, goes to Stored once all that the log has been given is durable.
	Held Held
	// Committed entries are to be applied in order, and then passed to Applied. Those that are Unread must first be read from the log.
	Committed []raftlog.Entry
	// Stranded followers are too far behind for the log, and need a copy of the range.
	Stranded []uint32
}

// Held is what waits for a write to the log.
type Held struct {
	// Entries is how many the write has.
	Entries int
	due     bool
	raft    []*raftpb.Message
	// A steady group's write has its state in a term, and its log up to an index.
	term, index uint64
	reply       *wire.RangeMessage
}

// Empty reports whether nothing waits.
func (h *Held) Empty() bool { return !h.due }

// HasMessages reports whether any wait.
func (h *Held) HasMessages() bool { return h.reply != nil || len(h.raft) > 0 }

// TakeAck takes out a steady follower's acknowledgement of entries, if there is one. The caller sends it once the write
// is durable. It stays true whatever happens to the group meanwhile, like one that the network has delayed.
func (h *Held) TakeAck() (ack *wire.RangeMessage) {
	if raftpb.MessageType(h.reply.GetType()) == raftpb.MsgAppResp {
		ack, h.reply = h.reply, nil
	}
	return ack
}

// AwaitsStored reports whether Stored may let the group go on. If not, it need only be called before the next Step or Poll.
func (g *Group) AwaitsStored() bool {
	return g.node != nil || g.unsynced > 1 || g.steady.awaitsStored()
}

// Poll replaces out, whose slices it reuses, with what the group wants done. If its role has changed, it may have more.
//
// Unless prompt, followers are not sent a message just to tell them that entries are committed. That
// halves an entry's messages; the news goes with a later entry instead.
func (g *Group) Poll(out *Output, prompt bool) {
	clear(out.Messages)
	clear(out.Committed)
	if g.node == nil && prompt {
		g.Announce()
	}
	*out = Output{RoleChanged: g.roleChanged, Messages: append(out.Messages[:0], g.mail...), Held: g.held, Committed: out.Committed[:0]}
	clear(g.mailRoom[:])
	g.roleChanged, g.mail, g.held = false, g.mailRoom[:0], Held{}
	switch {
	case g.node == nil:
		out.Committed = g.steady.takeCommitted(out.Committed)
	case g.unsyncedSteady > 0:
		// A new node takes the whole log for durable, so it is not heard until that is true (R8).
	case g.node.HasReady() || len(g.committed) > 0:
		out.Committed, g.committed = append(out.Committed, g.committed...), nil
		g.pollNode(out, prompt || g.probing)
		g.probing = false
	default:
		g.probing = false
		g.settle()
	}
	g.handed += uint64(len(out.Committed))
}

func (g *Group) pollNode(out *Output, prompt bool) {
	ready := g.ready()
	out.RoleChanged = out.RoleChanged || ready.SoftState != nil
	var voteRequests []*raftpb.Message
	for _, m := range ready.Messages {
		switch t := m.GetType(); {
		case t == raftpb.MsgVote:
			// Others' votes alone could elect a candidate whose term is not durable. After a crash it
			// might then lead that term again. The write of the term is the last message.
			voteRequests = append(voteRequests, m)
		case t == raftpb.MsgStorageAppend:
			if m.Term != nil {
				g.state = raftlog.HardState{Term: m.GetTerm(), Vote: m.GetVote(), Commit: m.GetCommit()}
			}
			entries := raftlog.EntriesOf(m.Entries...)
			if len(entries) > 0 {
				g.written = entries
				g.decideAlone(entries)
			}
			wrote := g.write(g.state, entries)
			if wrote || len(m.Responses) > 0 {
				out.Held = Held{Entries: len(m.Entries), due: true, raft: append(m.Responses, voteRequests...)}
				g.unsynced++
			}
		case t == raftpb.MsgStorageApply:
			out.Committed = append(out.Committed, raftlog.EntriesOf(m.Entries...)...)
		case t == raftpb.MsgSnap:
			out.Stranded = append(out.Stranded, uint32(m.GetTo()))
		case t == raftpb.MsgApp && len(m.Entries) == 0 && !prompt:
			g.owed = true
		default:
			out.Messages = append(out.Messages, g.outgoing(m))
		}
	}
	if g.state != g.stored && slices.ContainsFunc(out.Committed, changesReplicas) {
		g.saveCommit(out)
	}
}

// saveCommit makes it durable that a change of replicas is committed, since an idle range may have no next entries.
// Replicas that restarted without knowing it would need the majority of the configuration before.
func (g *Group) saveCommit(out *Output) {
	g.stored = g.state
	g.shared.Add([]raftlog.Write{{Group: g.log, State: &g.stored, Sync: true}})
	if !out.Held.due {
		out.Held.due = true
		g.unsynced++
	}
}

// decideAlone has an only voter store a change of replicas as committed, in the write whose sync commits it. A copy of its disk
// from before a second write would elect itself alone, though the new voter may have taken entries since (R6).
func (g *Group) decideAlone(entries []raftlog.Entry) {
	i := slices.IndexFunc(entries, changesReplicas)
	if i < 0 {
		return
	}
	status := g.node.Status()
	if voters := slices.Collect(maps.Keys(status.Config.Voters.IDs())); status.Lead == status.ID && slices.Equal(voters, []uint64{status.ID}) {
		g.decided = entries[i].Index
	}
}

func changesReplicas(e raftlog.Entry) bool { return e.Type != raftpb.EntryNormal }

// carryOut takes steady's effects. Its writes enter the log at once, where a new node would look for them.
func (g *Group) carryOut() {
	s := &g.steady
	if g.write(s.state, s.tail[len(s.tail)-s.unwritten:]) || s.reply != nil {
		h := &g.held
		if !h.due {
			g.unsynced++
			g.unsyncedSteady++
		}
		h.due, h.Entries, h.term, h.index = true, h.Entries+s.unwritten, s.state.Term, s.last.Index
		if s.reply != nil {
			h.reply = s.reply
		}
	}
	g.mail, g.roleChanged = append(g.mail, s.mail...), g.roleChanged || s.roleChanged
	clear(s.mailRoom[:])
	s.effects = effects{mail: s.mailRoom[:0]}
}

// write adds to the log what needs a sync, and reports whether there was any.
//
// It leaves a new commit index to go with the next entries. It must be no later than that, or a
// replica could restart with a second change of replicas in its log and not know the first is committed.
func (g *Group) write(state raftlog.HardState, entries []raftlog.Entry) bool {
	if len(entries) == 0 && state.Term == g.stored.Term && state.Vote == g.stored.Vote {
		return false
	}
	write := raftlog.Write{Group: g.log, Entries: entries}
	state.Commit = max(state.Commit, g.decided)
	if state != g.stored {
		g.stored, write.State = state, &g.stored
	}
	g.shared.Add([]raftlog.Write{write})
	return true
}

// Stored releases what was held: messages for this replica take effect, and the others go to send.
func (g *Group) Stored(held *Held, send func(*wire.RangeMessage)) {
	g.unsynced--
	if held.term != 0 {
		g.unsyncedSteady--
		if g.node == nil {
			g.steady.stored(held.term, held.index)
			g.carryOut()
		}
		if held.reply != nil {
			send(held.reply)
		}
	}
	for _, m := range held.raft {
		if m.GetTo() == uint64(g.id.Serial) {
			g.step(m)
		} else {
			send(g.outgoing(m))
		}
	}
}
