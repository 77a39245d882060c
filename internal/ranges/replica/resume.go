package replica

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
)

// stopped returns what the stop that named the store's voucher said of this replica, or nil (R6).
func (r *Replica) stopped() *wire.StoppedReplica {
	return cmp.Or(r.env.Liveness.Stopped(r.id.Range), r.trust.parent)
}

// resumes reports whether no run since that stop can have taken part in the range. Of five voters, two may share a zone, and the one
// may have been put back with the other. So its check shows nothing.
func (r *Replica) resumes() bool {
	stopped := r.stopped()
	if len(stopped.GetPeers()) > 2 && r.env.Liveness.Resumed() {
		apart := slices.DeleteFunc(slices.Clone(stopped.Peers), func(peer wire.StoreID) bool { return r.env.Zones.Together(r.env.Store, peer) })
		if len(apart) > 0 {
			stopped = &wire.StoppedReplica{Peers: apart}
		}
	}
	return r.env.Liveness.Resumes(stopped)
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
