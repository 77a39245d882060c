package txn

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// A commit gives up its locks for a place in the queue or a part. A split or a handoff drops the place, and costs the
// attempt and so all its parts. A long run would meet one in each commit, and let the writers in. So locks that are
// being renewed stay until their transaction is decided (X10).

// Lasts reports whether the locks of a commit or prepare are to stay while it is under way. A batch shares its lock, so
// that must pass on.
func (s *Scheduler) Lasts(a *Party, p *Plan) bool {
	return p.Txn.LockOwner != 0 && !a.Claim.GetKeep() && p.EarlyKey() == nil && s.renews(a.ID, p.Reads, p.Writes)
}

// ReleaseLasting gives up the locks that have stayed beside a part which has committed.
func (s *Scheduler) ReleaseLasting(part *Intent, now time.Duration) {
	owner := part.Part.Attempt.Owner
	if !s.renews(owner, part.Part.Reads, part.Writes) {
		return
	}
	for _, key := range s.Locks.keysOf(owner) {
		s.Locks.Release(key, Owner{ID: owner}, now)
	}
	s.Spans.Release(owner, now)
}

func (s *Scheduler) renews(owner uint64, reads []*wire.Span, writes []*command.Version) bool {
	if slices.ContainsFunc(s.Spans.locks, func(k *SpanLock) bool { return k.owner.ID == owner && k.owner.renews }) {
		return true
	}
	renewed := func(key []byte) bool {
		k := s.Locks.find(key)
		if k == nil || k.owner.ID != owner {
			return false
		}
		s.Locks.takeUpRenewal(k)
		return k.owner.renews
	}
	return !s.Locks.Empty() && (slices.ContainsFunc(writes, func(w *command.Version) bool { return renewed(w.Key) }) ||
		slices.ContainsFunc(reads, func(read *wire.Span) bool { return renewed(read.Start) }))
}
