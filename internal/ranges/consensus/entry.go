package consensus

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// encode makes a command's entry. One that changes the replicas is marked as such, because Raft must
// not campaign past it; the change itself is worked out from the descriptors when it applies.
func encode(c *command.Command, current *wire.Descriptor) raftlog.Entry {
	data := command.Encode(c)
	if c.State == nil || confChange(current, c.State.Range) == nil {
		return raftlog.Entry{Data: data}
	}
	wrapped, err := proto.Marshal(&raftpb.ConfChangeV2{Context: data})
	if err != nil {
		panic(err)
	}
	return raftlog.Entry{Type: raftpb.EntryConfChangeV2, Data: wrapped}
}

var commandSchema = protocol.SchemaOf(&command.Command{})

// Decode returns an entry's command, or nil for a new leader's empty entry. It fails with REFUSED if
// this program does not know all of the command (U2). A command that nothing refers to any more may go back to its pool.
func Decode(e raftlog.Entry) (*command.Command, error) {
	data := e.Data
	if e.Type == raftpb.EntryConfChangeV2 {
		var wrapper raftpb.ConfChangeV2
		if err := proto.Unmarshal(data, &wrapper); err != nil {
			return nil, err
		}
		data = wrapper.Context
	}
	if len(data) == 0 {
		return nil, nil
	}
	c := command.CommandFromVTPool()
	if err := c.UnmarshalVTUnsafe(data); err != nil {
		return nil, err
	}
	if !c.Routine() {
		if err := commandSchema.Check(data); err != nil {
			return nil, err
		}
	}
	// A state lives long, and must not hold on to the buffer that the entry came in.
	c.State, c.Right = c.State.CloneVT(), c.Right.CloneVT()
	return c, nil
}

// confChange returns the change that leads from one descriptor's replicas to another's, or nil.
func confChange(old, next *wire.Descriptor) *raftpb.ConfChangeV2 {
	if old.Joint() && !next.Joint() {
		return &raftpb.ConfChangeV2{}
	}
	change := &raftpb.ConfChangeV2{}
	add := func(kind raftpb.ConfChangeType, r *wire.Replica) {
		change.Changes = append(change.Changes, &raftpb.ConfChangeSingle{Type: &kind, NodeId: new(uint64(r.Serial))})
	}
	for _, r := range next.Replicas {
		switch was := old.ReplicaOn(r.Store); {
		case was != nil && was.Role == r.Role:
		case r.Role == wire.Replica_INCOMING:
			add(raftpb.ConfChangeAddNode, r)
		default:
			add(raftpb.ConfChangeAddLearnerNode, r)
		}
	}
	for _, r := range old.Replicas {
		if next.ReplicaOn(r.Store) == nil {
			add(raftpb.ConfChangeRemoveNode, r)
		}
	}
	if len(change.Changes) == 0 {
		return nil
	}
	if next.Joint() {
		change.Transition = raftpb.ConfChangeTransitionJointExplicit.Enum()
	}
	return change
}

func confState(d *wire.Descriptor) *raftpb.ConfState {
	state := &raftpb.ConfState{AutoLeave: new(false)}
	for _, r := range d.Replicas {
		id := uint64(r.Serial)
		switch r.Role {
		case wire.Replica_VOTER, wire.Replica_INCOMING:
			state.Voters = append(state.Voters, id)
		case wire.Replica_LEARNER:
			state.Learners = append(state.Learners, id)
		case wire.Replica_OUTGOING:
			state.LearnersNext = append(state.LearnersNext, id)
		}
		if d.Joint() && (r.Role == wire.Replica_VOTER || r.Role == wire.Replica_OUTGOING) {
			state.VotersOutgoing = append(state.VotersOutgoing, id)
		}
	}
	return state
}
