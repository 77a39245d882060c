package replica

import (
	"cmp"

	"github.com/tallowmere/waybill/api/wire"
)

// stopped returns what the stop that named the store's voucher said of this replica, or nil (R6).
func (r *Replica) stopped() *wire.StoppedReplica {
	return cmp.Or(r.env.Liveness.Stopped(r.id.Range), r.trust.parent)
}

func (r *Replica) awaitsVoucher() bool {
	return !r.Vouched() && r.env.Liveness.AwaitsVoucher(r.stopped())
}

// AtStop returns what a stop says of a closed replica, or nil if no voucher may speak for it.
func (r *Replica) AtStop() *wire.StoppedReplica {
	switch {
	case r.Current():
		stopped := &wire.StoppedReplica{}
		for _, other := range r.desc().Replicas {
			if other.Store != r.env.Store && other.Role != wire.Replica_LEARNER {
				stopped.Peers = append(stopped.Peers, other.Store)
			}
		}
		return stopped
	case r.Unvouched() && r.env.Liveness.Resumed():
		return r.stopped() // It lacks only the check of one of those peers, which the next run needs in its turn.
	}
	return nil
}
