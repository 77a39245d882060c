package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// Lack says why a follower is thought to need a copy.
type Lack struct {
	// Stranded says that the log no longer reaches back to it. Otherwise it has asked, or was missing.
	Stranded bool
	// Has is an index up to which it has the leader's log, or zero if it has yet to say.
	Has uint64
}

func (r *Replica) stranded(serial uint32) Lack {
	f := r.lead.follower(serial)
	return Lack{Stranded: true, Has: max(f.applied, f.match)}
}

// AwaitsCopy reports whether the replica has asked for a copy, and has had none since. It may be called on any goroutine.
func (r *Replica) AwaitsCopy() bool { return r.trust.asked.Load() }

// TakeShelved receives committed entries from a leader's shelf as one of its appends, so Raft checks them like any other.
// It returns the applied index. It fails with NOT_FOUND if they are of no use, and a copy must do.
func (r *Replica) TakeShelved(from wire.StoreID, h *wire.SnapshotHeader, m *wire.RangeMessage) (applied uint64, err error) {
	last := m.Entries[len(m.Entries)-1]
	if r.group == nil || !r.follows(h.LeaderTerm) || max(r.group.Status().Term, last.Term) > h.LeaderTerm {
		return 0, api.Errorf(api.Code_UNAVAILABLE, "the replica of range %d does not follow the sender of its entries", r.id.Range)
	}
	end := last.Index
	// Raft ignores an append that starts below its commit index.
	if commit := r.group.Status().Commit; commit < end {
		if commit > m.Index {
			m.Index, m.LogTerm, m.Entries = commit, m.Entries[commit-m.Index-1].Term, m.Entries[commit-m.Index:]
		}
		m.Type, m.From, m.To, m.Term, m.Commit = int32(raftpb.MsgApp), h.From, h.To, h.LeaderTerm, end
		r.Receive(from, m)
	}
	if r.group.Status().Commit < end {
		return 0, api.Errorf(api.Code_NOT_FOUND, "the shelved entries of range %d do not continue its log here", r.id.Range)
	}
	return r.machine.Progress.Index, nil
}
