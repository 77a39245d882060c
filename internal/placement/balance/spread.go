package balance

import (
	"math/rand/v2"

	"github.com/tallowmere/waybill/api/wire"
)

// inAnotherZone returns a store that would spread a range more evenly over the zones, or nil.
func (r *planning) inAnotherZone(c *candidate) *store {
	most := 0
	for _, s := range c.voters {
		most = max(most, inZone(c.voters, s.Zone))
	}
	if (most-1)*r.cluster.zones < len(c.voters) {
		return nil
	}
	to := r.placeIn(c.home, c, c.voters, most-2, welcome)
	if to == nil && c.wanted > Replicas { // A cell is sure to have only three zones.
		to = r.placeIn(&r.cluster.all, c, c.voters, most-2, welcome)
	}
	return to
}

// WillSpread reports whether a range's holder has a store with which to spread it over more zones, were it as large as
// ranges may be. Only strain then puts the move off.
func (c *Cluster) WillSpread(d *wire.Descriptor, holder wire.StoreID) bool {
	// A learner may be the very move that spreads it.
	voting := &wire.Descriptor{Id: d.Id, Start: d.Start, End: d.End}
	for _, replica := range d.Replicas {
		if replica.Role != wire.Replica_LEARNER {
			voting.Replicas = append(voting.Replicas, replica)
		}
	}
	r := NewPlanner(holder, rand.New(new(rand.PCG))).newPlanning(0, c, []Range{{Descriptor: voting, Bytes: c.limits.RangeSize}})
	return len(r.idle) == 1 && r.idle[0].healthy() && r.inAnotherZone(&r.idle[0]) != nil
}
