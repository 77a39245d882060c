package liveness

import (
	"slices"

	"github.com/tallowmere/waybill/api/wire"
)

// A voucher that is silent must not stop the ranges that it has no part in. So the stop also lists each replica's peers, and all of
// those together can stand in for the voucher: the replica then goes on in doubt. In turn, the voucher's word counts for a replica
// only once one of them has passed the run too. So whichever let an earlier run take part, one that knows of it is asked (R6).

// Stopped returns what the stop that named the voucher said of a range's replica, or nil. It takes no lock.
func (t *Table) Stopped(rangeID uint64) *wire.StoppedReplica {
	listed := t.machine.vouching.replicas
	if len(listed) == 0 {
		return &wire.StoppedReplica{} // Protocol 5 lists none, and lets nobody stand in.
	}
	return listed[rangeID]
}

// AwaitsVoucher reports whether a replica must keep out of its range. stopped may be nil. It takes no lock.
func (t *Table) AwaitsVoucher(stopped *wire.StoppedReplica) bool {
	peers := stopped.GetPeers()
	return t.Voucher() != 0 && (len(peers) == 0 || slices.ContainsFunc(peers, t.YetToCheck))
}

// Resumes reports whether no run since the stop can have taken part in a replica's range. stopped may be nil. It takes no lock.
func (t *Table) Resumes(stopped *wire.StoppedReplica) bool {
	checked := func(id wire.StoreID) bool { return t.Peer(id).Checked() }
	return t.Resumed() && stopped != nil && (len(stopped.Peers) == 0 || slices.ContainsFunc(stopped.Peers, checked))
}

// YetToCheck reports whether another store has yet to check this one's disk (R4), and still could. It takes no lock.
func (t *Table) YetToCheck(id wire.StoreID) bool {
	p := t.Peer(id)
	return id != t.cfg.Self && !p.Checked() && !p.Lost()
}
