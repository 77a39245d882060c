package store

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/holder"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

// Unserved returns the ranges whose replicas here neither serve at this moment nor know of another that has the lease.
// A range whose holder cannot serve is thus listed by that holder's store.
func (s *Store) Unserved() (ranges []uint64) {
	for _, r := range s.index.all() {
		route := r.Route()
		heldElsewhere := route.Holder != 0 && route.Holder != s.cfg.ID
		if !heldElsewhere && !serves(r) && !s.leftover(route.Range) {
			ranges = append(ranges, route.Range.Id)
		}
	}
	return ranges
}

// serves asks a replica what the status would, and reports whether it answers without a wait, but for a permit.
func serves(r *replica.Replica) bool {
	h := r.Holder()
	if h == nil {
		return false
	}
	ask := &wire.Request{Key: r.Route().Range.Start, Describe: &wire.Describe{}}
	wait := h.Serve(&holder.Call{Request: ask, Done: func(*wire.Response) {}})
	return !wait.Pending() || wait.ForPermit
}
