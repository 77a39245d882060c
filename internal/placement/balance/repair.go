package balance

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
)

// drain hands every lease away while this store is draining or slow.
func (r *planning) drain() {
	why := "this node is slow"
	if r.self.Draining {
		why = "this node is draining"
	} else if !r.self.Slow {
		return
	}
	keepsPlaced := r.self.OnProbation && !r.self.Draining
	for _, ranges := range [][]candidate{r.idle, r.learning} {
		for i := range ranges {
			if ranges[i].Held && (!keepsPlaced || !ranges[i].Placed) {
				r.handOver(&ranges[i], why)
			}
		}
	}
}

// HoldsUpDrain reports whether a move that is under way should be given up, so that the range's lease can go to another voter.
// That one starts the copy afresh.
func (p *Planner) HoldsUpDrain(c *Cluster, m Move) bool {
	self := c.find(p.self)
	return m.Add != 0 && m.Remove != p.self && (self.Draining || self.Slow && !self.OnProbation) &&
		slices.ContainsFunc(m.Range.Replicas, func(r *wire.Replica) bool { return r.Store != p.self && c.find(r.Store).takesLeases() })
}

// handOver gives the lease to another voter: if possible one that has not been slow to take a lease, then a favoured one, and then one at home.
func (r *planning) handOver(c *candidate, why string) {
	others := filter(c.voters, func(s *store) bool { return s != r.self && s.takesLeases() })
	if len(others) == 0 && (r.self.Draining || r.self.Slow && !r.self.OnProbation) {
		others = filter(c.voters, func(s *store) bool { return s.usable() && s.OnProbation })
	}
	if len(others) == 0 && r.self.Draining {
		others = filter(c.voters, (*store).usable)
	}
	if prompt := filter(others, func(s *store) bool { return r.now >= r.slowUntil[s.ID] }); len(prompt) > 0 {
		others = prompt
	}
	others = favouredOf(others)
	if atHome := filter(others, func(s *store) bool { return s.cell == c.home }); len(atHome) > 0 {
		others = atHome
	}
	if to := r.drawLight(others, r.leasesOn); to != nil {
		r.start(c, Move{LeaseTo: to.ID, Why: why, anyHeir: true})
	}
}

// repair brings a range to the voters that it should have, none of them gone or leaving.
func (r *planning) repair(c *candidate, strained bool) {
	gone := slices.IndexFunc(c.voters, func(s *store) bool { return s.Gone && s != r.self && !r.awaitsZone(s) })
	r.hasty = !strained && (gone >= 0 || len(c.voters) < Replicas)
	defer func() { r.hasty = false }()
	if !r.mayMoveReplica() {
		return
	}
	leaving := slices.IndexFunc(c.voters, func(s *store) bool { return s.Leaving && s != r.self })
	switch {
	case len(c.voters) > c.wanted:
		r.start(c, Move{Remove: r.leastNeeded(c).ID, Why: "too many replicas"})
	case gone >= 0:
		if to := r.bestPlace(c, without(c.voters, c.voters[gone])); to != nil {
			r.start(c, Move{Add: to.ID, Remove: c.voters[gone].ID, Why: "a replica's store is gone"})
		}
	case len(c.voters) < c.wanted:
		if to := r.bestPlace(c, c.voters); to != nil {
			r.start(c, Move{Add: to.ID, Why: "too few replicas"})
		}
	case leaving >= 0:
		if to := r.bestPlace(c, without(c.voters, c.voters[leaving])); to != nil {
			r.start(c, Move{Add: to.ID, Remove: c.voters[leaving].ID, Why: "a replica's node is being decommissioned"})
		}
	}
}

// leastNeeded returns the follower to do without: a silent or leaving one, or else one that shares its zone.
func (r *planning) leastNeeded(c *candidate) *store {
	excess := func(s *store) int {
		if !s.Live || s.Gone || s.Leaving {
			return len(c.voters) + 1
		}
		return inZone(c.voters, s.Zone)
	}
	return slices.MaxFunc(without(c.voters, r.self), func(a, b *store) int {
		return cmp.Or(cmp.Compare(excess(a), excess(b)), cmp.Compare(a.Replicas, b.Replicas))
	})
}

// fitness is how likely a store is to take a replica and have room left.
type fitness int

const (
	// crowded: the replica would take it past repairLine. A range is better off with two replicas than with a third that stops its writes.
	crowded fitness = iota
	// shunned: a replica lately failed to get there.
	shunned
	// tight: it would be crowded, but only takes back what its node had in an earlier life.
	tight
	// roomy: it has the room, unless other holders spend it too. So it gets one replica at a time.
	roomy
	// ample: it has the room even if every store of its cell gives it as much as this one. They all plan by the same gossip.
	ample
	// welcome: it also stays below the line for replicas that need not move.
	welcome
)

func (r *planning) fitness(s *store, c *candidate) fitness {
	room, given := repairLine*s.capacity()-s.Bytes-(roomFactor-1)*c.Bytes, r.gave[s].bytes+c.Bytes
	fit := crowded
	switch {
	case s.Room == 0 || room >= given*float64(max(s.cell.open-1, 1)):
		fit = ample
	case room >= given && r.gave[s].bytes == 0:
		fit = roomy
	case slices.ContainsFunc(c.voters, func(v *store) bool { return wire.NodeOf(v.ID) == wire.NodeOf(s.ID) }):
		fit = tight
	}
	switch {
	case r.now < r.shunned[s.ID]:
		return min(fit, shunned)
	case fit == ample && r.welcomes(s, c):
		return welcome
	}
	return fit
}

// bestPlace returns a store to join the voters that are kept. Its fitness counts for more than zones, and those for more than cells.
func (r *planning) bestPlace(c *candidate, kept []*store) *store {
	first := r.refuge(c, kept)
	for need := ample; need >= shunned; need-- {
		for sharing := range len(kept) + 1 {
			for _, among := range []*cell{first, c.home, &r.cluster.all} {
				if to := r.placeIn(among, c, kept, sharing, need); to != nil {
					return to
				}
			}
		}
	}
	return nil
}

// placeIn returns a store of the cell that can take a replica, is as fit as is needed, and shares its zone with no more than
// that many of the voters that are kept. It passes over cramped and filling disks, and then over slow stores, if there are others.
func (r *planning) placeIn(among *cell, c *candidate, kept []*store, sharing int, need fitness) *store {
	if among == nil {
		return nil
	}
	stores := filter(among.stores, func(s *store) bool {
		return s.mayTakeReplicas() && !slices.Contains(c.voters, s) && inZone(kept, s.Zone) <= sharing && r.fitness(s, c) >= need
	})
	most := 0.0
	for _, s := range stores {
		most = max(most, s.Room)
	}
	stores = filter(stores, func(s *store) bool { return !s.cramped(most, r.self.Bytes) })
	if spacious := filter(stores, func(s *store) bool { return r.welcomes(s, c) }); len(spacious) > 0 {
		stores = spacious
	}
	if fast := filter(stores, (*store).takesReplicas); len(fast) > 0 {
		stores = fast
	}
	return r.drawLight(stores, r.replicasOn)
}

// drawLight picks any of the stores, favouring those with low counts.
func (r *planning) drawLight(stores []*store, count func(*store) int) *store {
	most := 0.0
	for _, s := range stores {
		most = max(most, s.weighed(count(s)))
	}
	return draw(r.rand, stores, func(s *store) float64 { return (most + 1 - s.weighed(count(s))) * s.strength })
}

// healthy reports whether a range can afford a move that it does not need.
func (c *candidate) healthy() bool {
	return len(c.voters) == c.wanted && !slices.ContainsFunc(c.voters, func(s *store) bool { return !s.Live || s.Gone || s.Leaving })
}

func (c *candidate) atHome() bool {
	return !slices.ContainsFunc(c.voters, func(s *store) bool { return s.cell != c.home })
}

// tidy spreads a healthy range over more zones, or brings a replica to its home cell.
func (r *planning) tidy(c *candidate) {
	if !r.mayMoveReplica() || !c.healthy() {
		return
	}
	if to := r.inAnotherZone(c); to != nil {
		r.start(c, Move{Add: to.ID, Remove: r.leastNeeded(c).ID, Why: "two replicas share a zone"})
		return
	}
	for _, from := range c.voters {
		if from.cell == c.home || from == r.self {
			continue
		}
		if to := r.replacement(c.home, c, from); to != nil {
			r.start(c, Move{Add: to.ID, Remove: from.ID, Why: "the range is changing cells"})
			return
		}
	}
	if r.self.cell != c.home && !c.Placed && r.replacement(c.home, c, r.self) != nil {
		r.handOver(c, "the range is changing cells")
	}
}

// replacement returns a store of the cell that can take over from a voter with no loss of zones.
func (r *planning) replacement(among *cell, c *candidate, from *store) *store {
	kept := without(c.voters, from)
	return r.placeIn(among, c, kept, inZone(kept, from.Zone), welcome)
}
