package balance

import (
	"cmp"
	"slices"
	"time"
)

// How far above the cluster's mean a store's work, bytes and writes may be before anything moves.
const (
	workTolerance   = 0.15
	bytesTolerance  = 0.10
	writesTolerance = 0.30
)

// writesPatience lets a burst of writes pass before replicas are copied for it.
const writesPatience = 5 * time.Second

// scale is how a weight, such as work, lies on the cluster's stores.
//
// Counts and weights are levelled by different ranges, so that neither undoes the other. A store sheds
// weight only with heavy ranges, and a heavy range moves for the sake of counts only if it fits.
type scale struct {
	// mean and slack are for a store whose strength is one.
	mean, slack float64
	// typical is the mean weight of a range.
	typical float64
}

// newScale takes the least excess that is worth a move, and each store's weight and count of ranges.
func newScale(stores []*store, tolerance, least float64, of func(*store) (weight float64, count int)) scale {
	total, ranges, strength := 0.0, 0, 0.0
	for _, s := range stores {
		weight, count := of(s)
		total, ranges, strength = total+weight, ranges+count, strength+s.strength
	}
	mean := total / cmp.Or(strength, 1)
	return scale{mean: mean, slack: max(mean*tolerance, least), typical: total / float64(max(ranges, 1))}
}

func (s scale) heavy(weight float64) bool { return weight > 1.1*s.typical }

func (s scale) fits(weight float64, receiver *store, has float64) bool {
	return !s.heavy(weight) || (has+weight)/receiver.strength <= s.mean+s.slack
}

// over reports whether a store should shed weight. One that has begun goes on to half the slack.
func (s scale) over(own, strength float64, begun bool) bool {
	own /= strength
	return own > s.mean+s.slack || begun && own > s.mean+s.slack/2
}

// lack weighs a receiver. It is zero unless the move leaves both stores clearly below what the giver had.
func (s scale) lack(weight float64, receiver *store, has float64, giver *store, own float64) float64 {
	if (has+1.25*weight)/receiver.strength+s.slack/2 >= own/giver.strength {
		return 0
	}
	return s.mean - has/receiver.strength
}

// heaviest returns the idle ranges that are heavy and that ok accepts, heaviest first.
func (r *planning) heaviest(s scale, weight func(*candidate) float64, ok func(*candidate) bool) (heavy []*candidate) {
	for i := range r.idle {
		if c := &r.idle[i]; s.heavy(weight(c)) && ok(c) {
			heavy = append(heavy, c)
		}
	}
	slices.SortFunc(heavy, func(a, b *candidate) int { return cmp.Compare(weight(b), weight(a)) })
	return heavy[:min(len(heavy), maxTries)]
}

// outlets returns the stores that this one may shed weight to: its cell's, unless that is heavy as a whole.
func (r *planning) outlets(s scale, weight func(*store) float64) []*store {
	own, total, strength := filter(r.self.cell.stores, (*store).takesReplicas), 0.0, 0.0
	for _, peer := range own {
		total, strength = total+weight(peer), strength+peer.strength
	}
	if s.over(total, cmp.Or(strength, 1), true) {
		own = filter(r.cluster.all.stores, (*store).takesReplicas)
	}
	return filter(own, func(to *store) bool { return weight(to) < s.mean*to.strength && !r.crampedBeside(to, r.self) })
}

// shedWork moves busy leases off this store, once it has been too busy for longer than gossip takes to
// show whether all the others are too.
func (r *planning) shedWork() {
	s := r.cluster.work
	if !s.over(r.work, r.self.strength, r.busySince != 0 && r.shedding) {
		r.busySince, r.shedding = 0, false
		return
	}
	if r.busySince = cmp.Or(r.busySince, r.now); r.now-r.busySince < r.cluster.lag() {
		return
	}
	r.shedding = true
	outlets := filter(r.outlets(s, r.workOn), (*store).favoured)
	for _, c := range r.heaviest(s, (*candidate).leaseWork, (*candidate).lendable) {
		if !s.over(r.work, r.self.strength, true) {
			return
		}
		lack := func(to *store) float64 { return s.lack(c.leaseWork(), to, r.workOn(to), r.self, r.work) }
		voters := filter(c.voters, func(to *store) bool {
			return to != r.self && to.takesLeases() && to.cell == c.home && (to.favoured() || r.self.remote)
		})
		if to := draw(r.rand, voters, lack); to != nil {
			r.start(c, Move{LeaseTo: to.ID, Why: "this node has more than its share of the work"})
		} else if c.healthy() && c.atHome() {
			r.sendAway(c, outlets, func(to *store) float64 {
				return s.lack(c.leaseWork()+applyCost*c.Writes, to, r.workOn(to), r.self, r.work)
			})
		}
	}
}

// sendAway moves a lease to a store that has to get a replica first.
func (r *planning) sendAway(c *candidate, outlets []*store, lack func(*store) float64) {
	to := draw(r.rand, filter(outlets, func(s *store) bool { return !slices.Contains(c.voters, s) && r.welcomes(s, c) }), lack)
	if to == nil {
		return
	}
	m := Move{Add: to.ID, LeaseTo: to.ID, Why: "this node and the range's others are all busy"}
	followers := without(c.voters, r.self)
	// The zones stay as even if the replica that makes way is in the new one's zone, or in one that has more.
	from := r.leastNeeded(c)
	uneven := from.Zone != to.Zone && inZone(c.voters, from.Zone) <= inZone(c.voters, to.Zone)
	if i := slices.IndexFunc(followers, func(s *store) bool { return s.Zone == to.Zone }); i >= 0 && uneven {
		from = followers[i]
	} else if r.self.Zone == to.Zone && uneven {
		via := r.drawLight(filter(followers, (*store).takesLeases), func(s *store) int { return int(r.workOn(s)) })
		if via == nil {
			return
		}
		from, m.Via = r.self, via.ID
	}
	m.Remove = from.ID
	r.start(c, m)
}

// shedBytes moves large replicas off this store.
func (r *planning) shedBytes() {
	if r.cluster.bytes.over(r.bytes, r.self.strength, false) {
		r.shedReplicas(r.cluster.bytes, &r.bytes, r.bytesOn, func(c *candidate) float64 { return c.Bytes }, (*candidate).givable, "bytes")
	}
}

// shedWrites moves the replicas of much-written ranges off this store. No lease move would help, since
// followers do most of what the holder does.
func (r *planning) shedWrites() {
	s := r.cluster.writes
	if !s.over(r.writes, r.self.strength, r.writingSince != 0) {
		r.writingSince = 0
		return
	}
	if r.writingSince = cmp.Or(r.writingSince, r.now); r.now-r.writingSince >= r.cluster.lag()+writesPatience {
		movable := func(c *candidate) bool { return !c.taken && (!c.Held || !c.Placed) && c.healthy() && c.atHome() }
		r.shedReplicas(s, &r.writes, r.writesOn, func(c *candidate) float64 { return c.Writes }, movable, "writes")
	}
}

// busyWriting reports whether a range's writes would be felt in a cell that took it whole.
func (r *planning) busyWriting(c *candidate) bool {
	return r.cluster.writes.heavy(c.Writes) && c.Writes > r.cluster.writes.slack/100
}

// shedReplicas gives the heaviest replicas away, for as long as this store's own weight is too much.
func (r *planning) shedReplicas(s scale, own *float64, on func(*store) float64, weight func(*candidate) float64, ok func(*candidate) bool, what string) {
	if !r.mayMoveReplica() {
		return
	}
	outlets := r.outlets(s, on)
	for _, c := range r.heaviest(s, weight, ok) {
		if !s.over(*own, r.self.strength, true) {
			return
		}
		kept := without(c.voters, r.self)
		to := draw(r.rand, outlets, func(to *store) float64 {
			if slices.Contains(c.voters, to) || !r.welcomes(to, c) || inZone(kept, to.Zone) > inZone(kept, r.self.Zone) {
				return 0
			}
			return s.lack(weight(c), to, on(to), r.self, *own)
		})
		r.giveUp(c, to, "this node has more than its share of the "+what)
	}
}

// giveUp moves this store's own replica to another, unless that is nil. Its lease goes to a follower first.
func (r *planning) giveUp(c *candidate, to *store, why string) {
	if to == nil {
		return
	}
	m := Move{Add: to.ID, Remove: r.self.ID, Why: why}
	if c.Held {
		via := r.drawLight(filter(without(c.voters, r.self), (*store).takesLeases), r.leasesOn)
		if via == nil {
			return
		}
		m.Via = via.ID
	}
	r.start(c, m)
}
