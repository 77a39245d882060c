// Package consensus runs one range's Raft group, with etcd's Raft, over the store's shared log.
//
// A group has no timers. It campaigns, probes and steps down only when told to, so an idle one costs
// nothing. Raft IDs are replicas' serial numbers. Snapshots happen outside Raft: the receiver installs
// the copy and opens the group afresh, exactly as after a restart.
//
// A Group belongs to one goroutine.
package consensus

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// Group is one replica's part in its range's consensus.
type Group struct {
	id      raftlog.GroupID
	log     *raftlog.Group
	machine *command.Machine
	node    *raft.RawNode
	// state is Raft's latest, and stored what the log has. They differ only in the commit index.
	state, stored raftlog.HardState
	// probing says that a follower's position may be in doubt, so that the next poll drops nothing.
	probing bool
	// owed says that followers have not been told the latest commit index.
	owed bool
}

// Open returns the group of a replica whose applied state is m, which it goes on reading.
func Open(log *raftlog.Log, id raftlog.GroupID, m *command.Machine) (*Group, error) {
	g := &Group{id: id, log: log.Group(id), machine: m}
	if err := g.reconcile(log); err != nil {
		return nil, err
	}
	g.state, g.stored = g.log.State(), g.log.State()
	var err error
	g.node, err = raft.NewRawNode(&raft.Config{
		ID:                          uint64(id.Serial),
		Storage:                     storage{g.log, m},
		Applied:                     m.Progress.Index,
		HeartbeatTick:               1,
		ElectionTick:                math.MaxInt32,
		AsyncStorageWrites:          true,
		PreVote:                     true,
		DisableProposalForwarding:   true,
		DisableConfChangeValidation: true, // The holder makes one change at a time.
		StepDownOnRemoval:           true,
		MaxSizePerMsg:               256 << 10,
		MaxCommittedSizePerReady:    16 << 20,
		MaxInflightMsgs:             256,
		MaxInflightBytes:            8 << 20,
		Logger:                      quiet{},
	})
	return g, err
}

// reconcile makes the log agree with the applied state, which is ahead of it after a split or a
// snapshot. Whatever the log has beyond that state was acknowledged, and stays (R1).
func (g *Group) reconcile(log *raftlog.Log) error {
	applied := raftlog.Position{Index: g.machine.Progress.Index, Term: g.machine.Progress.Term}
	if base := g.log.Base(); base.Index > applied.Index {
		return api.Errorf(api.Code_DAMAGED, "range %d has applied entry %d, but its log starts after %d", g.id.Range, applied.Index, base.Index)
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
}

// Status returns the group's role.
func (g *Group) Status() Status {
	s := g.node.BasicStatus()
	return Status{Term: s.GetTerm(), Leads: s.RaftState == raft.StateLeader, Leader: uint32(s.Lead)}
}

// step ignores Raft's refusals, which are all of messages that may just as well have been lost.
func (g *Group) step(m *raftpb.Message) { _ = g.node.Step(m) }

// Step takes a message from another replica.
func (g *Group) Step(m *wire.RangeMessage) {
	g.probing = g.probing || m.Reject || raftpb.MessageType(m.Type) != raftpb.MsgAppResp
	if refusesVote(m) {
		g.learnCommit(m)
	}
	g.step(fromWire(m))
}

// Follow acts as if a leader's heartbeat had come. It ends any campaign in that term.
func (g *Group) Follow(leader uint32, term uint64) {
	g.Step(&wire.RangeMessage{Type: int32(raftpb.MsgHeartbeat), From: leader, To: g.id.Serial, Term: term})
}

// Campaign starts an election, beginning with a poll that changes no term.
func (g *Group) Campaign() { _ = g.node.Campaign() }

// Probe has a leader send heartbeats, which bring lagging followers and lost messages to light.
func (g *Group) Probe() {
	g.owed = false
	g.node.Tick()
}

// OwesCommit reports whether followers wait for a Probe, or the next entry, to learn what is committed.
func (g *Group) OwesCommit() bool { return g.owed }

// StepDown makes a leader a follower in the next term.
func (g *Group) StepDown() {
	g.Step(&wire.RangeMessage{Type: int32(raftpb.MsgAppResp), From: g.id.Serial, To: g.id.Serial, Term: g.Status().Term + 1})
}

// Transfer tells a follower to campaign as soon as it has the whole log.
func (g *Group) Transfer(to uint32) { g.node.TransferLeader(uint64(to)) }

// Copied tells a leader that a follower has the range as of index or, if that is zero, did not get it.
func (g *Group) Copied(follower uint32, term, index uint64) {
	if index != 0 {
		g.Step(&wire.RangeMessage{Type: int32(raftpb.MsgAppResp), From: follower, To: g.id.Serial, Term: term, Index: index})
	}
	g.node.ReportSnapshot(uint64(follower), raft.SnapshotFailure)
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
	g.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if uint32(id) != g.id.Serial {
			visit(Follower{Serial: uint32(id), Match: p.Match, Streaming: p.State == tracker.StateReplicate})
		}
	})
	return g.log.LastIndex()
}

// Propose appends commands to a leader's log, and reports whether Raft took them.
func (g *Group) Propose(commands ...*command.Command) bool {
	entries := make([]*raftpb.Entry, len(commands))
	for i, c := range commands {
		entries[i] = encode(c, g.machine.State.Range)
	}
	return g.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: new(uint64(g.id.Serial)), Entries: entries}) == nil
}

// Applied tells Raft that committed entries have been applied.
func (g *Group) Applied(entries []*raftpb.Entry) {
	g.step(&raftpb.Message{Type: raftpb.MsgStorageApplyResp.Enum(), From: new(raft.LocalApplyThread), Entries: entries})
}

// Reconfigure tells Raft of a change of descriptor that has just been applied.
func (g *Group) Reconfigure(old, next *wire.Descriptor) {
	if change := confChange(old, next); change != nil {
		g.node.ApplyConfChange(change)
	}
}
