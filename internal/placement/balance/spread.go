package balance

import (
	"math/rand/v2"

	"github.com/tallowmere/waybill/api/wire"
)

// inAnotherZone returns a store that would spread a range over more zones, or nil.
func (r *planning) inAnotherZone(c *candidate) *store {
	if _, zones := remaining(c.voters); zones >= r.cluster.zones {
		return nil
	}
	return r.placeIn(c.home, c, c.voters, 0, welcome)
}

// WillSpread reports whether a range's holder has a store with which to spread it over more zones, were it as large as
// ranges may be. Only strain then puts the move off.
func (c *Cluster) WillSpread(d *wire.Descriptor, holder wire.StoreID) bool {
	// A learner may be the very move that spreads it.
	voting := &wire.Descriptor{Id: d.Id}
	for _, replica := range d.Replicas {
		if replica.Role != wire.Replica_LEARNER {
			voting.Replicas = append(voting.Replicas, replica)
		}
	}
	r := NewPlanner(holder, rand.New(new(rand.PCG))).newPlanning(0, c, []Range{{Descriptor: voting, Bytes: c.limits.RangeSize}})
	return len(r.idle) == 1 && r.idle[0].healthy() && r.inAnotherZone(&r.idle[0]) != nil
}
