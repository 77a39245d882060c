package replica

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// A new holder serves only once it has applied all the entries before its lease record. A replica that has been away gets those
// much sooner than it applies them, so having the log is not enough to be given the lease. Acknowledgements do not say what has
// applied, but a backing does. So a leader that is to hand off claims once more, if the log has had heavy work since the last.
// No lease's safety rests on any of this.

const (
	// heavyBytes of other entries count as much work as a slow one.
	heavyBytes = 4 << 20
	// backlogTime is how long a replica may take over what its leader has applied, and still keep up.
	backlogTime = 250 * time.Millisecond
	// backlogEntries is more than a replica that keeps up ever has left to apply.
	backlogEntries = 2048
	// inquiryGap separates the claims that ask a follower how far it has come.
	inquiryGap = 25 * time.Millisecond
)

// workload is what a replica knows of the cost of its log.
type workload struct {
	// heavy is the last entry applied that was slow or completed heavyBytes, at heavyAt. lightBytes is the size of those since.
	heavy      uint64
	lightBytes int
	heavyAt    time.Duration
	// slowSince is when it began on a slow entry, if it has had entries to apply ever since. Otherwise it is zero.
	slowSince time.Duration
}

// inquiry is a leader's question whether a follower keeps up.
type inquiry struct {
	// It does if it has applied goal by due. It is then trusted with the entries up to cleared.
	goal, cleared uint64
	due, next     time.Duration
	// failed says that its last answer fell short.
	failed bool
}

// noteWork is told of the staged entries, once they have applied.
func (r *Replica) noteWork(entries []raftlog.Entry) {
	w := &r.workload
	for i := range entries {
		w.lightBytes += len(entries[i].Data)
	}
	if w.lightBytes >= heavyBytes || w.slowSince != 0 && r.staged[0].command.Slow() {
		r.noteHeavy()
	}
	if w.slowSince != 0 && r.machine.Progress.Index >= r.group.Status().Commit {
		w.slowSince = 0
	}
}

// noteHeavy is also for a replica that was opened or copied, and so knows nothing of its earlier entries.
func (r *Replica) noteHeavy() {
	w := &r.workload
	w.heavy, w.heavyAt, w.lightBytes, r.unusual = r.machine.Progress.Index, r.env.Mono(), 0, true
}

// noteReached is told how far a follower has come, or zero. If that is seconds behind, its whole store has work to catch up on.
// That holds up its loops, and so also the ranges in which it is current.
func (r *Replica) noteReached(f *wire.Replica, index uint64, now time.Duration) {
	if w := r.workload; index != 0 && index < w.heavy && now >= w.heavyAt+lagTime && f.Role == wire.Replica_VOTER {
		r.env.CatchUps.burdens.Store(f.Store, now)
	}
}

// finished returns the applied index, without a slow entry that is still under way.
func (r *Replica) finished() uint64 {
	if r.busy {
		return r.saved
	}
	return r.machine.Progress.Index
}

// backlogged reports whether this replica would be slow to serve if it were elected.
func (r *Replica) backlogged() bool {
	since := r.workload.slowSince
	return since != 0 && r.env.Mono() >= since+backlogTime || r.group.Status().Commit > r.machine.Progress.Index+backlogEntries
}

// unproven reports whether a follower may have heavy work left. One that has not said is taken to have none.
func (r *Replica) unproven(f *follower) bool {
	return f.applied != 0 && max(f.applied, f.inquiry.cleared) < r.workload.heavy
}

// inquire asks the follower that a handoff waits for how far it has come.
func (r *Replica) inquire(store wire.StoreID, now time.Duration) {
	to := r.desc().ReplicaOn(store)
	if to == nil || !r.lead.Backs(store, now) {
		return
	}
	f := r.lead.follower(to.Serial)
	q := &f.inquiry
	if now < q.next || !r.unproven(f) {
		return
	}
	// The goal stands for a while, or no follower would reach it during an import.
	if q.next = now + inquiryGap; now >= q.due {
		if q.failed && f.match >= q.goal {
			r.group.Probe() // It may have missed the notice of what is committed.
		}
		q.goal, q.due = r.workload.heavy, now+backlogTime
	}
	if r.group.OwesCommit() {
		r.group.Announce()
	}
	r.sendClaim(to, now)
}

func (r *Replica) noteAnswer(f *follower) {
	q := &f.inquiry
	if q.failed = f.applied < q.goal; !q.failed && r.env.Mono() < q.due {
		q.cleared, q.due = r.workload.heavy, 0
	}
}
