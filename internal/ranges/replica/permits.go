package replica

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/holder"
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
			r.env.Ousted.Add(1)
			r.env.Host.Post(r, func() {})
		}
	}
}

// cutOff reports whether so many followers are silent that no permits can come. The others may well have elected
// another holder. It may be called on any goroutine.
func (r *Replica) cutOff(d *wire.Descriptor) bool {
	return !lease.Majority(d, func(store wire.StoreID) bool { return store == r.env.Store || !r.env.Permits.Unheard(store) })
}

// staysCutOff is cutOff for a replica whose store asks for no permits, and so may not have hailed the others for long.
func (r *Replica) staysCutOff(d *wire.Descriptor) bool {
	return !lease.Majority(d, func(store wire.StoreID) bool {
		return store == r.env.Store || !r.env.Permits.Unheard(store) || !r.env.Permits.Silent(store) && r.env.Liveness.InTouch(store)
	})
}

// watchOthers has the store find out whether the replica is cut off.
func (r *Replica) watchOthers() {
	for _, other := range r.desc().Replicas {
		if other.Store != r.env.Store && !r.env.Permits.HeardSince(other.Store, r.env.Mono()-leastSilence) {
			r.env.Permits.Watch(other.Store, nil, func(bool) {})
		}
	}
}

// sendAway ends a call that would wait here in vain.
func sendAway(c *holder.Call, d *wire.Descriptor) holder.Wait {
	c.Done(&wire.Response{Redirect: true, Routes: []*wire.Route{{Range: d}}})
	return holder.Wait{}
}

// vouchPatience is how long claims wait for a permit.
const vouchPatience = 50 * time.Millisecond

// claimAwaitsPermit reports whether a claim should wait, since it could then vouch for a follower. That takes a permit (L11),
// and an idle store has none. The replica claims again when one has come.
func (r *Replica) claimAwaitsPermit(to *wire.Replica, now time.Duration) bool {
	lead := r.lead
	if !lead.Permitted() || r.Holder() == nil || lead.Backs(to.Store, now) && !lead.follower(to.Serial).doubtful {
		return false
	}
	q, soon := r.quorum(), now+time.Millisecond
	if q.Cover().Allows(soon, 0) || !q.Support().Allows(soon, 0) {
		return false
	}
	if lead.claims.deferred == 0 {
		lead.claims.deferred = now
	} else if now >= lead.claims.deferred+vouchPatience {
		return false
	}
	if !lead.renewing {
		lead.renewing = true
		r.env.Permits.Then(func() {
			r.env.Host.Post(r, func() {
				if lead.renewing = false; r.lead == lead {
					r.claim(r.env.Mono())
				}
			})
		})
	}
	q.Renew(q.Cover(), now, 0)
	return true
}
