package replica

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// A store that was away gets each range that has split off meanwhile only once its parent has caught up. It keeps the leader's
// claim until then, so the leader sends it nothing else. It does repeat the claim now and then: the one that was kept may
// vouch for nothing, or be dropped, and the new replica would stay in doubt (R6).

// SplitPatience is how long the store may take.
const SplitPatience = 30 * time.Second

// unsplit is a follower's time for that. Its store keeps the claim only for one support epoch.
type unsplit struct {
	// The leader waits until repeat, and sends no copy before until.
	repeat, until time.Duration
	epoch         uint64
}

// noteUnsplit takes a store's word on whether the split may yet create its replica, and reports whether the leader waits for that.
func (r *Replica) noteUnsplit(to *wire.Replica, mayCome bool) bool {
	now, epoch, u := r.env.Mono(), r.peer(to.Store).Grant().Epoch, &r.lead.follower(to.Serial).unsplit
	switch {
	case mayCome && u.epoch != epoch:
		*u = unsplit{until: now + SplitPatience, epoch: epoch}
	case !mayCome && now < u.until:
		u.until, r.lead.claims = now, repeat{}
	}
	u.repeat = min(now+longestRetry, u.until)
	return r.awaitsSplit(to, now)
}

func (r *Replica) awaitsSplit(to *wire.Replica, now time.Duration) bool {
	f := r.lead.followers[to.Serial]
	return f != nil && now < f.unsplit.repeat && f.unsplit.epoch == r.peer(to.Store).Grant().Epoch && !r.needsAnswers()
}

// splitDue returns when the leader next stops waiting for a split.
func (r *Replica) splitDue(now time.Duration) time.Duration {
	due := Never
	for _, to := range r.desc().Replicas {
		if r.awaitsSplit(to, now) {
			due = min(due, r.lead.follower(to.Serial).unsplit.repeat)
		}
	}
	return due
}

// noteSplit is for a follower that has answered. It says so again as it catches up, and needs no claim for that.
func (r *Replica) noteSplit(f *follower) {
	if now := r.env.Mono(); now < f.unsplit.until {
		r.lead.claims = repeat{due: now + retryTime}
		r.paceFollowers(now) // Its own splits may be awaited.
	}
	f.unsplit = unsplit{}
}
