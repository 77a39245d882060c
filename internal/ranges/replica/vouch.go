package replica

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// counts reports whether the replica may vote, acknowledge entries and back a leader. After a restart it
// may not until it is vouched for (R6), by the replicas of the last descriptor that its disk knows.
func (r *Replica) counts() bool {
	if r.vouched.Load() {
		return true
	}
	live := r.env.Liveness
	counts := live.AllVouched() || !r.replaying() && len(live.Awaited(r.desc())) == 0
	r.vouched.Store(counts)
	return counts
}

func (r *Replica) replaying() bool { return r.machine.Progress.Index < r.replayTo }

// vouchFor returns the epoch that tells a follower that this leader serves, or zero. A majority that counts
// then has every committed entry, whatever the follower's disk has lost. This is how a replica gets going
// whose descriptor names stores that have since left the range.
func (r *Replica) vouchFor(follower *wire.Replica, now time.Duration) uint64 {
	if r.Holder() == nil || !r.quorum().Cover().Allows(now, 0) {
		return 0
	}
	return r.peer(follower.Store).Grant().Epoch
}

// heedVoucher acts on what vouchFor put in a claim. The epoch shows that it was meant for this incarnation.
func (r *Replica) heedVoucher(leader *wire.Replica, claim *wire.RangeMessage) {
	if claim.Epoch != 0 && claim.Epoch == r.peer(leader.Store).Supported() {
		r.vouched.Store(true)
	}
}

// Vouched reports whether the replica has been seen to count. It may be called on any goroutine.
func (r *Replica) Vouched() bool { return r.vouched.Load() }

// Awaited returns the absent stores that alone keep the replica from counting, if the others would be a
// majority. It may be called on any goroutine.
func (r *Replica) Awaited() []wire.StoreID {
	if r.Vouched() || r.env.Liveness.AllVouched() {
		return nil
	}
	d := r.Route().Range
	absent := r.env.Liveness.Awaited(d)
	if !lease.Majority(d, func(store wire.StoreID) bool { return !slices.Contains(absent, store) }) {
		return nil
	}
	return absent
}
