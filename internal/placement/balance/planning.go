package balance

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// planning is the state of one call of Plan.
type planning struct {
	*Planner
	now     time.Duration
	cluster *Cluster
	self    *store
	// idle is the ranges that may be moved, in random order.
	idle []candidate
	// learning is those that would be idle but for a learner. Only a drain touches them.
	learning []candidate
	moves    []Move

	// share is what this store has once the moves under way have ended.
	share
	// gave is what it lately gave to others.
	gave                     map[*store]share
	replicaMoves, leaseMoves int
	young, electing          int
	// ownBytes is the size of its replicas, and shortBytes of those whose range has a replica in a lost zone.
	ownBytes, shortBytes float64
	// hasty is set while a range that lacks a replica is planned for.
	hasty bool
}

// share is a part of the cluster's work.
type share struct {
	replicas, leases    int
	work, bytes, writes float64
}

// candidate is a range with no change of replicas under way.
type candidate struct {
	Range
	voters []*store
	// wanted is how many it should have.
	wanted int
	// home is the cell of its newest replica. Adding a replica in another cell thus moves its home,
	// and whoever holds the range brings the other replicas after.
	home  *cell
	taken bool
}

func (r *Range) leaseWork() float64 { return LeaseWork(r.Load, r.Writes) }

func (p *Planner) newPlanning(now time.Duration, c *Cluster, ranges []Range) *planning {
	p.spareCandidates, p.spareVoters = slices.Grow(p.spareCandidates, len(ranges)), slices.Grow(p.spareVoters, Replicas*len(ranges))
	r := &planning{
		Planner: p, now: now, cluster: c, self: c.find(p.self), idle: p.spareCandidates,
		gave: map[*store]share{},
	}
	p.finished = slices.DeleteFunc(p.finished, func(f timedMove) bool { return now-f.at > c.lag() })
	p.paced = slices.DeleteFunc(p.paced, func(f timedMove) bool { return now-f.at >= time.Second })
	for _, f := range p.finished {
		r.countGift(f.Move)
	}
	for _, m := range p.moving {
		r.countMove(m)
	}
	for id, until := range p.resting {
		if now >= until {
			delete(p.resting, id)
		}
	}
	// A store that has been away gets a fresh chance.
	maps.DeleteFunc(p.shunned, func(id wire.StoreID, until time.Duration) bool { return now >= until || !c.find(id).Live })
	voters := p.spareVoters
	for _, own := range ranges {
		voters = r.consider(own, voters)
	}
	// While ranges multiply, every store's own count is ahead of the gossiped mean. A gain counts
	// only once gossip shows it too.
	r.replicas, r.leases = min(r.replicas, r.self.Replicas), min(r.leases, r.self.Leases)
	r.bytes, r.writes = min(r.bytes, r.self.Bytes), min(r.writes, r.self.Writes)
	p.rand.Shuffle(len(r.idle), func(i, j int) { r.idle[i], r.idle[j] = r.idle[j], r.idle[i] })
	return r
}

// consider counts a range and, if it is idle, makes it a candidate. Its voters are appended to buffer.
func (r *planning) consider(own Range, buffer []*store) []*store {
	d := own.Descriptor
	m, moving := r.moving[d.Id]
	if self := d.ReplicaOn(r.self.ID); self == nil || self.Role == wire.Replica_LEARNER || self.Role == wire.Replica_OUTGOING {
		return buffer
	}
	if m.Remove != r.self.ID {
		r.replicas++
		r.bytes += own.Bytes
		r.writes += own.Writes
		r.work += applyCost * own.Writes
	}
	r.ownBytes += own.Bytes
	inLostZone := func(other *wire.Replica) bool { return r.cluster.awayWithZone(r.cluster.find(other.Store)) }
	if len(r.cluster.lostZones) > 0 && slices.ContainsFunc(d.Replicas, inLostZone) {
		r.shortBytes += own.Bytes
	}
	if own.Young {
		r.young++
	}
	if own.Held && m.LeaseTo == 0 {
		r.leases++
		r.work += own.leaseWork()
	}
	if _, resting := r.resting[d.Id]; moving || resting {
		return buffer
	}
	c := candidate{Range: own, wanted: r.cluster.Wanted(d)}
	// An idle store has no busy lease.
	c.Fresh = c.Fresh && r.self.Load > r.cluster.requests.slack
	start, newest := len(buffer), uint32(0)
	for _, replica := range d.Replicas {
		if replica.Role == wire.Replica_LEARNER {
			continue
		}
		if replica.Role != wire.Replica_VOTER {
			return buffer[:start]
		}
		s := r.cluster.find(replica.Store)
		if buffer = append(buffer, s); replica.Serial >= newest {
			newest, c.home = replica.Serial, s.cell
		}
	}
	if c.voters = slices.Clip(buffer[start:]); len(c.voters) < len(d.Replicas) {
		r.learning = append(r.learning, c)
		return buffer
	}
	if r.idle = append(r.idle, c); own.Unheld && c.healthy() {
		r.electing++
	}
	return buffer
}

func (r *planning) countGift(m Move) {
	to := r.cluster.find(cmp.Or(m.LeaseTo, m.Add))
	gift := r.gave[to]
	if m.LeaseTo != 0 {
		gift.leases++
		gift.work += m.work
	}
	if m.Add != 0 {
		gift.replicas++
		gift.bytes += m.bytes
		gift.writes += m.writes
		gift.work += applyCost * m.writes
	}
	r.gave[to] = gift
}

func (r *planning) countMove(m Move) {
	r.countGift(m)
	if m.ChangesReplicas() {
		r.replicaMoves++
	} else {
		r.leaseMoves++
	}
}

func (r *planning) replicasOn(s *store) int   { return s.Replicas + r.gave[s].replicas }
func (r *planning) leasesOn(s *store) int     { return s.Leases + r.gave[s].leases }
func (r *planning) workOn(s *store) float64   { return s.work() + r.gave[s].work }
func (r *planning) bytesOn(s *store) float64  { return s.Bytes + r.gave[s].bytes }
func (r *planning) writesOn(s *store) float64 { return s.Writes + r.gave[s].writes }

func (r *planning) mayMoveReplica() bool {
	return r.replicaMoves < maxReplicaMoves && len(r.paced) < r.hastened(pacedMoves)
}

func (r *planning) hastened(pace int) int {
	if r.hasty {
		return int(r.haste * float64(pace))
	}
	return pace
}

func (r *planning) mayMoveLease() bool { return r.leaseMoves < maxLeaseMoves || r.self.Slow }

// start plans a move, unless too many of its kind are under way.
func (r *planning) start(c *candidate, m Move) {
	if !m.ChangesReplicas() && !r.mayMoveLease() || m.ChangesReplicas() && !r.mayMoveReplica() {
		return
	}
	if m.ChangesReplicas() && m.LeaseTo == 0 {
		mayStart := r.pace(&m)
		if !mayStart {
			return
		}
	}
	m.Range, m.began, c.taken = c.Descriptor, r.now, true
	m.work, m.bytes, m.writes = c.leaseWork(), c.Bytes, c.Writes
	r.moves, r.moving[m.Range.Id] = append(r.moves, m), m
	r.countMove(m)
	if m.LeaseTo != 0 {
		r.leases--
		r.work -= m.work
	}
	if m.Remove == r.self.ID {
		r.replicas--
		r.bytes -= c.Bytes
		r.writes -= c.Writes
		r.work -= applyCost * c.Writes
	}
}

// pace reports whether a replica move may begin now, and if so counts it.
func (r *planning) pace(m *Move) bool {
	if mean := r.cluster.requests.mean; mean <= pacedLoad && mean*float64(r.cluster.all.open) <= pacedTotal {
		return true
	}
	gifts := 0
	for _, earlier := range r.paced {
		if earlier.Add == m.Add {
			gifts++
		}
	}
	if gifts*len(r.self.cell.stores) >= r.hastened(pacedGifts) {
		return false
	}
	m.Delay = time.Duration(r.rand.Int64N(int64(time.Second))) / time.Duration(r.hastened(1))
	r.paced = append(r.paced, timedMove{*m, r.now})
	return true
}

func (r *planning) eachHeld(plan func(*candidate)) {
	for i := range r.idle {
		if c := &r.idle[i]; c.Held && !c.taken {
			plan(c)
		}
	}
}

// draw picks an item with a chance in proportion to its weight. It returns nil if none is above zero.
func draw[T any](rand *rand.Rand, items []*T, weight func(*T) float64) (picked *T) {
	total := 0.0
	for _, item := range items {
		if w := weight(item); w > 0 {
			if total += w; rand.Float64()*total < w {
				picked = item
			}
		}
	}
	return picked
}

func without(stores []*store, s *store) []*store {
	return slices.DeleteFunc(slices.Clone(stores), func(other *store) bool { return other == s })
}

func filter(stores []*store, keep func(*store) bool) (kept []*store) {
	for _, s := range stores {
		if keep(s) {
			kept = append(kept, s)
		}
	}
	return kept
}
