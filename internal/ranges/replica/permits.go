package replica

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// This file has a leader's part in permits, and oust.go a follower's.

var heardOfRevocation = probe.New("permit_listed_a_revocation")

// requirePermits binds a leader for the rest of its term, and its holder before any follower hears so.
func (r *Replica) requirePermits() {
	if r.lead.Permitted() || !r.env.Permits.On() {
		return
	}
	r.lead.Require(r.env.Permits, &r.revoked)
	if r.holderTerm == r.lead.Term {
		r.lead.unpermitted = r.holder.RequirePermits(r.quorum())
	}
}

// Revoked ends the cover of a term that a follower no longer backs. It may be called on any goroutine.
func (r *Replica) Revoked(term uint64) {
	for old := r.revoked.Load(); old < term; old = r.revoked.Load() {
		if r.revoked.CompareAndSwap(old, term) {
			heardOfRevocation.Hit()
			r.env.Host.Post(r, func() {})
		}
	}
}

// cutOff reports whether so many followers are silent that no permits can come. The others may well have elected
// another holder. It may be called on any goroutine.
func (r *Replica) cutOff(d *wire.Descriptor) bool {
	return !lease.Majority(d, func(store wire.StoreID) bool { return store == r.env.Store || !r.env.Permits.Unheard(store) })
}

// mayVouch reports whether a holder's lease shows that there is no later term. Support alone does not, since a follower may
// have revoked (L11). An idle store has no permits, so it then asks for them, and claims again when one has come.
func (r *Replica) mayVouch(to *wire.Replica, now, announced time.Duration) bool {
	lead, q := r.lead, r.quorum()
	if q.Vouches(now, announced) {
		return true
	}
	needed := !lead.Backs(to.Store, now) || lead.follower(to.Serial).doubtful
	if needed && !lead.renewing && q.Support().Allows(max(now, announced), 0) {
		lead.renewing = true
		r.claimAtNextPermit(lead, now+retryTime)
		q.Renew(q.Cover(), now, 0)
	}
	return false
}

func (r *Replica) claimAtNextPermit(lead *leadership, until time.Duration) {
	r.env.Permits.Then(func() {
		r.env.Host.Post(r, func() {
			switch now := r.env.Mono(); {
			case r.lead != lead:
			case r.quorum().Cover().Allows(now, 0):
				lead.claims.due = 0
				r.claim(now)
				lead.renewing = false
			case now < until:
				r.claimAtNextPermit(lead, until)
			default:
				lead.renewing = false
			}
		})
	})
}
