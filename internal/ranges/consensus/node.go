package consensus

import (
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// A group has a node of etcd's Raft only while it is not steady. The node starts from the log as after a
// restart, and is dropped once it has nothing left to do that steady could not (R8).

var (
	leaderUnsettled   = probe.New("raft_node_started_for_leader")
	followerUnsettled = probe.New("raft_node_started_for_follower")
)

func (g *Group) startNode(state raftlog.HardState) (err error) {
	g.node, err = raft.NewRawNode(&raft.Config{
		ID:                          uint64(g.id.Serial),
		Storage:                     storage{g.log, g.machine, &g.applied, state, g.maySendEntries},
		Applied:                     g.handed,
		HeartbeatTick:               1,
		ElectionTick:                math.MaxInt32,
		AsyncStorageWrites:          true,
		PreVote:                     true,
		DisableProposalForwarding:   true,
		DisableConfChangeValidation: true, // The holder makes one change at a time.
		StepDownOnRemoval:           true,
		MaxSizePerMsg:               maxAppendBytes,
		MaxCommittedSizePerReady:    maxUnappliedBytes,
		MaxInflightMsgs:             32,
		MaxInflightBytes:            8 << 20,
		Logger:                      quiet{},
	})
	return err
}

// maySendEntries reports whether the entries that the node now reads may go into a message.
func (g *Group) maySendEntries() bool { return !g.readying && g.Status().Leads }

func (g *Group) ready() raft.Ready {
	g.readying = true
	defer func() { g.readying = false }()
	return g.node.Ready()
}

// raft returns the group's node, which it starts if need be.
func (g *Group) raft() *raft.RawNode {
	g.unsettle(true)
	return g.node
}

// unsettle replaces steady with a node. A successor gives up its election, and a leader its place unless it keeps it.
func (g *Group) unsettle(keepsLead bool) {
	if g.node != nil {
		return
	}
	s := &g.steady
	state, resumes := s.state, keepsLead && s.role == leading
	g.state, g.owed, g.roleChanged = s.state, false, g.roleChanged || s.role != following
	if resumes {
		state.Term, state.Vote = state.Term-1, 0
	}
	if err := g.startNode(state); err != nil {
		panic(err) // only an invalid configuration fails
	}
	if resumes {
		leaderUnsettled.Hit()
		g.replayElection()
	} else {
		followerUnsettled.Hit()
		if s.role == following && s.leader != 0 {
			g.step(fromWire(&wire.RangeMessage{Type: int32(raftpb.MsgHeartbeat), From: s.leader, To: g.id.Serial, Term: state.Term}))
		}
	}
	g.steady = steady{}
}

// replayElection takes a node that starts one term early through the election that this replica has already won.
// Nothing of that leaves the node but a new leader's empty entry, which finds out where the followers are.
func (g *Group) replayElection() {
	term := g.steady.state.Term
	g.step(fromWire(&wire.RangeMessage{Type: int32(raftpb.MsgTimeoutNow), To: g.id.Serial, Term: term - 1}))
	for _, m := range g.ready().Messages {
		if m.GetType() == raftpb.MsgStorageApply {
			g.committed = raftlog.EntriesOf(m.Entries...)
		}
	}
	for _, r := range g.machine.State.Range.Replicas {
		g.step(fromWire(&wire.RangeMessage{Type: int32(raftpb.MsgVoteResp), From: r.Serial, To: g.id.Serial, Term: term}))
	}
}

// settle drops a node that has nothing ready, if the group is steady.
func (g *Group) settle() {
	if g.unsynced > 0 || g.applied != g.state.Commit {
		return
	}
	status, last := g.node.BasicStatus(), g.log.LastIndex()
	s := steady{
		id: g.id, state: g.state, leader: uint32(status.Lead), last: raftlog.Position{Index: last}, synced: last,
		termStart: last, announced: g.state.Commit,
	}
	var err error
	if s.last.Term, err = g.log.Term(last); err != nil || status.Lead == 0 {
		return
	}
	if status.RaftState == raft.StateLeader {
		if last != g.applied || status.LeadTransferee != 0 || !g.takeFollowers(&s) {
			return
		}
	} else if !g.takeTail(&s) {
		return
	}
	g.steady, g.node, g.written = s, nil, nil
	g.steady.followers = append(g.steady.followersRoom[:0], s.followers...)
}

// takeFollowers reports whether all of a leader's followers are voters that have its whole log, save one that is absent.
func (g *Group) takeFollowers(s *steady) (ok bool) {
	d := g.machine.State.Range
	if ok = d.Settled() && len(d.Replicas) <= 1+maxFollowers; ok {
		g.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			serial := uint32(id)
			if ok = ok && (serial == g.absent || p.State == tracker.StateReplicate && p.Match == s.last.Index); ok && serial != g.id.Serial {
				s.followers = append(s.followers, follower{serial, p.Match})
			}
		})
	}
	if s.role = leading; g.owed {
		s.announced = 0
	}
	return ok && (g.absent == 0 || s.setAside(g.absent, 0))
}

// takeTail reports whether a follower's uncommitted entries are at hand, and none changes the replicas.
func (g *Group) takeTail(s *steady) bool {
	n := s.last.Index - g.applied
	if n > uint64(len(g.written)) {
		return false
	}
	s.tail = slices.Clone(g.written[len(g.written)-int(n):])
	for _, e := range s.tail {
		s.unappliedBytes += sizeOf(e)
		if e.Type != raftpb.EntryNormal {
			return false
		}
	}
	return true
}
