package balance

import "slices"

// An operator may name the zones that should hold leases. Their stores then level leases and work among themselves. The others
// hold only the leases of ranges that have no fit voter there.

// favoured reports whether a store is in such a zone. All are, unless one that is can take leases.
func (s *store) favoured() bool { return !s.remote }

// markRemote notes which stores are not favoured.
func (c *Cluster) markRemote() {
	listed := func(s *store) bool { return slices.Contains(c.limits.LeaseZones, s.Zone) }
	if slices.ContainsFunc(c.all.stores, func(s *store) bool { return listed(s) && s.takesLeases() }) {
		for _, s := range c.all.stores {
			s.remote = !listed(s)
		}
	}
}

// favouredOf returns those of some stores that are favoured, or all if none is.
func favouredOf(stores []*store) []*store {
	if favoured := filter(stores, (*store).favoured); len(favoured) > 0 {
		return favoured
	}
	return stores
}

// returnLease gives a lease to a favoured voter, unless this store is one.
func (r *planning) returnLease(c *candidate) {
	if r.self.favoured() || c.Placed || !r.mayMoveLease() {
		return
	}
	fit := filter(c.voters, func(s *store) bool { return s.favoured() && s.takesLeases() && r.now >= r.slowUntil[s.ID] })
	if to := r.drawLight(fit, r.leasesOn); to != nil {
		r.start(c, Move{LeaseTo: to.ID, Why: "this node is not in lease_zones"})
	}
}
