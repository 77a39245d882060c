// Package consensus runs one range's Raft group over the store's shared log.
//
// Nearly all the time a group is steady: entries are appended in order and acknowledged, and the lead is handed
// on by agreement. A small state machine does that, and copes with one voter's loss and return. Other elections, changes of
// replicas and followers that lag far are left to etcd's Raft, which runs only until the group is steady again.
//
// A group has no timers. It campaigns, probes and steps down only when told to, so an idle one costs
// nothing. Raft IDs are replicas' serial numbers. Snapshots happen outside Raft: the receiver installs
// the copy and opens the group afresh, exactly as after a restart.
//
// A Group belongs to one goroutine.
package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// Group is one replica's part in its range's consensus.
type Group struct {
	// node is nil while the group is steady.
	node   *raft.RawNode
	steady steady

	// These wait for the next poll.
	mail        []*wire.RangeMessage
	mailRoom    [3]*wire.RangeMessage
	held        Held
	roleChanged bool
	// unsynced counts the writes that Stored has yet to hear of, and unsyncedSteady those that steady made.
	unsynced, unsyncedSteady int
	// handed is the last index given out as committed, and applied the last that came back.
	handed, applied uint64
	// decided is the index of the last change of replicas that this replica made as the only voter.
	decided uint64
	// stored is the state that the log has. Its commit index may be behind.
	stored raftlog.HardState

	id      raftlog.GroupID
	shared  *raftlog.Log
	log     *raftlog.Group
	machine *command.Machine

	// The rest goes with the node. state is its latest, and written its last entries.
	state   raftlog.HardState
	written []raftlog.Entry
	// committed holds the entries that it gave out while it was being started.
	committed []raftlog.Entry
	// absent is a follower without which the group may become steady.
	absent uint32
	// probing says that a follower's position may be in doubt, so that the next poll drops nothing.
	probing bool
	// readying says that the node is giving out what is ready, and so reads only entries that are to apply.
	readying bool
	// owed says that followers have not been told the latest commit index.
	owed bool
}

// Open returns the group of a replica whose applied state is m, which it goes on reading.
func Open(log *raftlog.Log, id raftlog.GroupID, m *command.Machine) (*Group, error) {
	g := &Group{id: id, shared: log, log: log.Group(id), machine: m, handed: m.Progress.Index, applied: m.Progress.Index}
	if err := g.reconcile(log); err != nil {
		return nil, err
	}
	g.state, g.stored = g.log.State(), g.log.State()
	return g, g.startNode(g.state)
}

// reconcile makes the log agree with the applied state, which is ahead of it after a split or a
// snapshot. Whatever the log has beyond that state was acknowledged, and stays (R1).
func (g *Group) reconcile(log *raftlog.Log) error {
	applied := raftlog.Position{Index: g.machine.Progress.Index, Term: g.machine.Progress.Term}
	if base := g.log.Base(); base.Index > applied.Index {
		return raftlog.Missing("range %d has applied entry %d, but its log starts after %d", g.id.Range, applied.Index, base.Index)
	}
	write := raftlog.Write{Group: g.log}
	if term, err := g.log.Term(applied.Index); err != nil || term != applied.Term {
		write.Reset = &applied
	}
	state := g.log.State()
	if state.Term < applied.Term {
		state.Term, state.Vote = applied.Term, 0
	}
	state.Commit = max(state.Commit, applied.Index)
	if write.Reset != nil || state != g.log.State() {
		write.State = &state
		log.Append([]raftlog.Write{write}, nil)
	}
	return nil
}

// Status is a group's present role.
type Status struct {
	Term  uint64
	Leads bool
	// Leader is the serial number of the replica that this one follows, or zero.
	Leader uint32
	// Commit is the last index that it knows to be committed.
	Commit uint64
}

// Status returns the group's role.
func (g *Group) Status() Status {
	if s := &g.steady; g.node == nil {
		return Status{Term: s.state.Term, Leads: s.role == leading, Leader: s.leader, Commit: s.state.Commit}
	}
	s := g.node.BasicStatus()
	return Status{Term: s.GetTerm(), Leads: s.RaftState == raft.StateLeader, Leader: uint32(s.Lead), Commit: s.GetCommit()}
}

// Steady reports whether the group is.
func (g *Group) Steady() bool { return g.node == nil }

// Outpaced reports whether a steady leader's followers have committed an entry that is not yet durable here.
func (g *Group) Outpaced() bool {
	return g.node == nil && g.steady.role == leading && g.steady.state.Commit > g.steady.synced
}

// step ignores Raft's refusals, which are all of messages that may just as well have been lost.
func (g *Group) step(m *raftpb.Message) { _ = g.node.Step(m) }

// Step takes a message from another replica.
func (g *Group) Step(m *wire.RangeMessage) {
	if s := &g.steady; g.node == nil {
		handled := s.ignores(m)
		if !handled && raftpb.MessageType(m.Type) == raftpb.MsgTimeoutNow {
			handled = s.succeed(m, g.machine.State.Range)
		}
		if !handled {
			handled = s.elect(m)
		}
		if !handled {
			handled = s.step(m)
		}
		if handled {
			g.carryOut()
			if m.Reject && s.resent.blind && s.resent.to.serial == s.aside {
				g.Recall()
			}
			return
		}
		g.unsettle(m.Term <= s.state.Term || isPreVote(m))
	}
	if IsHandoffVote(m) {
		return // a node asks for its votes
	}
	if onlyStatesTerm(m) && m.Term == g.Status().Term {
		return // a node that is probing would take it for an empty log, and send a copy of the range
	}
	g.probing = g.probing || m.Reject || raftpb.MessageType(m.Type) != raftpb.MsgAppResp
	if refusesVote(m) || AsksForVote(m) {
		g.learnCommit(m)
	}
	g.step(fromWire(m))
}

// onlyStatesTerm reports whether a message answers an append or a heartbeat of an earlier term.
func onlyStatesTerm(m *wire.RangeMessage) bool {
	return raftpb.MessageType(m.Type) == raftpb.MsgAppResp && !m.Reject && m.Index == 0
}

// Follow acts as if a leader's heartbeat had come. It ends any campaign in that term.
func (g *Group) Follow(leader uint32, term uint64) {
	g.Step(&wire.RangeMessage{Type: int32(raftpb.MsgHeartbeat), From: leader, To: g.id.Serial, Term: term, Notice: true})
}

// Campaign starts an election, beginning with a poll that changes no term.
func (g *Group) Campaign() { _ = g.raft().Campaign() }

// Probe has a leader send heartbeats, which bring lagging followers and lost messages to light.
func (g *Group) Probe() {
	if g.node == nil {
		g.steady.probe()
		g.carryOut()
		return
	}
	g.owed = false
	g.node.Tick()
}

// Announce tells followers what is committed.
func (g *Group) Announce() {
	if g.node != nil {
		g.Probe()
		return
	}
	g.steady.announce()
	g.carryOut()
}

// OwesCommit reports whether followers wait for Announce, or a later entry, to learn what is committed.
func (g *Group) OwesCommit() bool { return g.node != nil && g.owed || g.steady.owesCommit() }

// StepDown makes a leader a follower in the next term.
func (g *Group) StepDown() {
	g.Step(&wire.RangeMessage{Type: int32(raftpb.MsgAppResp), From: g.id.Serial, To: g.id.Serial, Term: g.Status().Term + 1})
}

// Transfer has a follower campaign as soon as it has the whole log. It reports whether this replica has given
// up the lead already.
func (g *Group) Transfer(to uint32) (resigned bool) {
	if g.node == nil && g.steady.handOff(to, g.machine.State.Range) {
		g.carryOut()
		return true
	}
	g.raft().TransferLeader(uint64(to))
	return false
}

// Copied tells a leader that a follower has the range as of index or, if that is zero, did not get it.
func (g *Group) Copied(follower uint32, term, index uint64) {
	if index != 0 {
		g.Step(&wire.RangeMessage{Type: int32(raftpb.MsgAppResp), From: follower, To: g.id.Serial, Term: term, Index: index})
	}
	g.raft().ReportSnapshot(uint64(follower), raft.SnapshotFailure)
}

// Follower is what a leader knows of one replica's log.
type Follower struct {
	Serial uint32
	Match  uint64
	// Streaming means that entries are sent to it as they come.
	Streaming bool
}

// Followers visits a leader's followers, and returns the index of its own last stored entry.
func (g *Group) Followers(visit func(Follower)) (last uint64) {
	if s := &g.steady; g.node == nil {
		for _, f := range s.followers {
			visit(Follower{Serial: f.serial, Match: f.match, Streaming: f.serial != s.aside})
		}
		return s.last.Index
	}
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if uint32(id) != g.id.Serial {
			visit(Follower{Serial: uint32(id), Match: p.Match, Streaming: p.State == tracker.StateReplicate})
		}
	})
	return g.log.LastIndex()
}

// LastIndex returns the index of the last entry that the log has been given.
func (g *Group) LastIndex() uint64 {
	if g.node == nil {
		return g.steady.last.Index
	}
	return g.log.LastIndex()
}

// Propose appends commands to a leader's log, and reports whether Raft took them.
func (g *Group) Propose(commands ...*command.Command) bool {
	entries := make([]raftlog.Entry, len(commands))
	for i, c := range commands {
		entries[i] = encode(c, g.machine.State.Range)
	}
	return g.propose(entries, true)
}

// ProposeAll is Propose for commands of which some are encoded already. Unless announce, followers need not learn
// from them what is committed.
func (g *Group) ProposeAll(proposals []command.Proposal, announce bool) bool {
	entries := make([]raftlog.Entry, 0, 4)
	for _, p := range proposals {
		if p.Encoded != nil {
			entries = append(entries, raftlog.Entry{Data: p.Encoded})
		} else {
			entries = append(entries, encode(p.Command, g.machine.State.Range))
		}
	}
	return g.propose(entries, announce)
}

func (g *Group) propose(entries []raftlog.Entry, announce bool) bool {
	if g.node == nil {
		proposed := g.steady.propose(entries, announce)
		if proposed {
			g.carryOut()
			return true
		}
	}
	return g.raft().Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(g.id.Serial)), Entries: toRaft(entries)}) == nil
}

// Applied tells Raft that committed entries have been applied.
func (g *Group) Applied(entries []raftlog.Entry) {
	if g.applied += uint64(len(entries)); g.node == nil {
		g.steady.applied(entries)
		return
	}
	g.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: toRaft(entries)})
}

// Reconfigure tells Raft of a change of descriptor that has just been applied. No steady group has an entry that
// changes its replicas.
func (g *Group) Reconfigure(old, next *wire.Descriptor) {
	if change := confChange(old, next); change != nil {
		g.node.ApplyConfChange(change)
	}
}
