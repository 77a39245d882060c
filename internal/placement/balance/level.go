package balance

import (
	"cmp"
	"math"
	"slices"
)

// How far from the mean a store may be within its cell, and a cell within the cluster, before
// anything moves.
const (
	storeTolerance = 0.05
	cellTolerance  = 0.03
)

// level is a count's mean over the stores or cells that could share it, and the lowest among them. Both are for a strength of one.
type level struct{ mean, lowest, tolerance float64 }

func levelOf(stores []*store, count func(*store) int) level {
	l := level{lowest: math.Inf(1), tolerance: storeTolerance}
	total, strength := 0, 0.0
	for _, s := range stores {
		total, strength = total+count(s), strength+s.strength
		l.lowest = min(l.lowest, s.weighed(count(s)))
	}
	l.mean = float64(total) / cmp.Or(strength, 1)
	return l
}

func (s *store) weighed(count int) float64 { return float64(count) / s.strength }

// overfull reports whether the owner of count should give: it is above the mean, and either it or
// another is outside the tolerance.
func (l level) overfull(count float64) bool {
	return count > l.mean && (count > l.mean+l.slack() || l.lowest < l.mean-l.slack())
}

func (l level) slack() float64 { return max(l.mean*l.tolerance, 1) }

// lack weighs a receiver. It is not above zero if giving would only swap the two counts.
func (l level) lack(receiver *store, has int, giver *store, own int) float64 {
	if receiver.weighed(has+1) > giver.weighed(own-1) {
		return 0
	}
	return l.mean - receiver.weighed(has)
}

// givable reports whether this store may give its replica of the range away. A holder cannot be
// removed, but with its share of leases a store has twice as many followers to choose from.
func (c *candidate) givable() bool { return !c.taken && !c.Held && c.healthy() && c.atHome() }

// lendable reports whether this store may give the range's lease away for the sake of balance.
func (c *candidate) lendable() bool { return !c.taken && c.Held && !c.Placed && !c.Fresh }

// giveReplicas levels replicas among the stores of this cell that could stand in for each other.
func (r *planning) giveReplicas() {
	tries := maxTries
	for i := 0; i < len(r.idle) && tries > 0 && r.mayMoveReplica(); i++ {
		c := &r.idle[i]
		if !c.givable() {
			continue
		}
		tries--
		kept := without(c.voters, r.self)
		peers := filter(r.self.cell.stores, func(s *store) bool {
			return s.takesReplicas() && (s == r.self || r.welcomes(s, c)) && inZone(kept, s.Zone) <= inZone(kept, r.self.Zone)
		})
		l := levelOf(peers, func(s *store) int { return s.Replicas })
		if !l.overfull(r.self.weighed(r.replicas)) {
			continue
		}
		if to := draw(r.rand, peers, func(s *store) float64 {
			if slices.Contains(c.voters, s) || r.crampedBeside(s, r.self) ||
				!r.cluster.bytes.fits(c.Bytes, s, r.bytesOn(s)) || !r.cluster.writes.fits(c.Writes, s, r.writesOn(s)) {
				return 0
			}
			return l.lack(s, r.replicasOn(s), r.self, r.replicas)
		}); to != nil {
			r.start(c, Move{Add: to.ID, Remove: r.self.ID, Why: "this node has more than its share of replicas"})
		}
	}
}

// giveLeases levels leases within this cell.
func (r *planning) giveLeases() {
	peers := filter(r.self.cell.stores, func(s *store) bool { return s.takesLeases() && s.remote == r.self.remote })
	leases := func(s *store) int { return s.Leases }
	l := levelOf(peers, leases)
	if !l.overfull(r.self.weighed(r.leases)) {
		return
	}
	peers = filter(peers, func(s *store) bool { return s != r.self && r.now >= r.slowUntil[s.ID] && r.leaseFor(s) != nil })
	// The stores that lack leases may share no range with this one. It then goes halfway to the mean
	// at the cost of those that do, and they pass the leases on.
	if levelOf(peers, leases).lowest >= l.mean-l.slack() && r.self.weighed(r.leases) > l.mean+l.slack() {
		l.mean = (l.mean + r.self.weighed(r.leases)) / 2
		l.lowest = 0
	}
	for r.mayMoveLease() && l.overfull(r.self.weighed(r.leases)) {
		to := draw(r.rand, peers, func(s *store) float64 { return l.lack(s, r.leasesOn(s), r.self, r.leases) })
		if to == nil {
			return
		}
		if c := r.leaseFor(to); c != nil {
			r.start(c, Move{LeaseTo: to.ID, Why: "this node has more than its share of leases"})
		} else {
			peers = without(peers, to)
		}
	}
}

// leaseFor returns a range whose lease this store could give to another, or nil.
func (r *planning) leaseFor(to *store) *candidate {
	for i := range r.idle {
		if c := &r.idle[i]; c.lendable() && slices.Contains(c.voters, to) && r.cluster.work.fits(c.leaseWork(), to, r.workOn(to)) {
			return c
		}
	}
	return nil
}

// passRanges levels cells, by moving the first replica of some ranges to a lighter cell.
func (r *planning) passRanges() {
	own, l := r.self.cell, level{mean: r.cluster.cellMean, lowest: math.Inf(1), tolerance: cellTolerance}
	for _, c := range r.cluster.cells {
		if c.open >= Replicas {
			l.lowest = min(l.lowest, c.mean)
		}
	}
	if !l.overfull(own.mean) {
		return
	}
	// No store knows its cell's count exactly. So each passes on half of its part of the surplus,
	// and then waits for gossip to show the result.
	if r.now >= r.passesEnd {
		r.passes = int((own.mean-l.mean)*own.share()/Replicas/2 + r.rand.Float64())
		r.passesEnd = r.now + 2*r.cluster.lag()
	}
	for i := 0; i < len(r.idle) && r.passes > 0 && r.mayMoveReplica(); i++ {
		c := &r.idle[i]
		if !c.givable() || r.cluster.bytes.heavy(c.Bytes) && r.bytes < r.cluster.bytes.mean || r.busyWriting(c) {
			continue
		}
		r.passes--
		lighter := draw(r.rand, r.cluster.cells, func(other *cell) float64 {
			if other.open < Replicas {
				return 0
			}
			return (l.mean - other.mean) * other.strength
		})
		if to := r.replacement(lighter, c, r.self); to != nil {
			r.start(c, Move{Add: to.ID, Remove: r.self.ID, Why: "this cell has more than its share of ranges"})
		}
	}
}
