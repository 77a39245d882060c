package balance

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

const (
	// How many moves of each kind one store may have under way.
	maxReplicaMoves = 8
	maxLeaseMoves   = 32
	// However small a replica, its move costs both stores a flush, which holds up their writes. So once
	// the stores' mean load is above pacedLoad, each starts at most pacedMoves a second, and the stores of
	// a cell together give one about pacedGifts a second.
	pacedLoad  = 20
	pacedMoves = 5
	pacedGifts = 16
	// maxTries is how many ranges a store that has a surplus but nowhere to put it looks at in a round.
	maxTries = 8 * maxReplicaMoves
	// failureRest is how long a range is left alone after a move of it failed.
	failureRest = 500 * time.Millisecond
	// A store that took slowLease over a lease is given no more for slowRest, unless they must move. Each
	// range is unserved for that long.
	slowLease = 2 * time.Second
	slowRest  = 15 * time.Second
)

// Range is one of the store's own replicas.
type Range struct {
	Descriptor *wire.Descriptor
	// Held is whether the store has the lease, and Placed whether an operator put it there lately.
	Held, Placed bool
	// Load is the requests a second that the range gets, and is zero unless it is held. Fresh says that
	// the lease has not been here long enough to tell.
	Load, Bytes float64
	Fresh       bool
	// Writes is the entries a second that the replica applies.
	Writes float64
	// Young says that the replica split or arrived within the last few seconds.
	Young bool
	// Unheld says that the replica knows of no holder.
	Unheld bool
}

// Move is a change to one range: of its replicas if Add or Remove is set, and then of its lease if LeaseTo is.
type Move struct {
	Range                *wire.Descriptor
	LeaseTo, Add, Remove wire.StoreID
	// Via, if set, gets the lease first, because the holder's own replica is the one to go.
	Via wire.StoreID
	// Why is for the log.
	Why string

	load, bytes, writes float64
	began               time.Duration
}

// ChangesReplicas reports whether the move is of more than the lease.
func (m Move) ChangesReplicas() bool { return m.Add != 0 || m.Remove != 0 }

// Planner decides one store's moves. It is not safe for concurrent use. Times may be on any
// monotonic scale.
type Planner struct {
	self wire.StoreID
	rand *rand.Rand

	moving    map[uint64]Move
	resting   map[uint64]time.Duration
	slowUntil map[wire.StoreID]time.Duration
	// finished is the moves that gossip may not show yet, oldest first.
	finished []timedMove
	// paced is the replica moves that began within the last second.
	paced []timedMove
	// passes is how many ranges may still be sent to other cells before passesEnd.
	passes    int
	passesEnd time.Duration
	// busySince is when the store's load went above its share, or zero. shedding says that it acts on that.
	busySince time.Duration
	shedding  bool
	// writingSince is when its writes went above its share, or zero.
	writingSince time.Duration
}

type timedMove struct {
	Move
	at time.Duration
}

// NewPlanner returns a store's planner.
func NewPlanner(self wire.StoreID, rand *rand.Rand) *Planner {
	return &Planner{
		self: self, rand: rand, moving: map[uint64]Move{}, resting: map[uint64]time.Duration{}, slowUntil: map[wire.StoreID]time.Duration{},
	}
}

// Plan returns the moves to start now. Each must be reported to Done. A store that is strained, or whose
// ranges are electing holders, makes only the moves that cannot wait.
func (p *Planner) Plan(now time.Duration, c *Cluster, ranges []Range, strained bool) []Move {
	r := p.newRound(now, c, ranges)
	if r.self.cell == nil {
		return nil
	}
	// In order of urgency, since they share the limits on moves.
	r.drain()
	r.eachHeld(r.repair)
	calm := !strained && r.electing <= 2+r.replicas/50
	if calm {
		r.eachHeld(r.tidy)
	}
	r.shedLoad()
	if r.shedWrites(); !calm {
		return r.moves
	}
	// While its ranges multiply, a store cannot tell where its count will end, nor what a range will become.
	if r.young <= 2+r.replicas/50 {
		r.passRanges()
		r.giveReplicas()
		r.shedBytes()
	}
	r.giveLeases()
	return r.moves
}

// Done ends a move.
func (p *Planner) Done(now time.Duration, m Move, succeeded bool) {
	delete(p.moving, m.Range.Id)
	if !m.ChangesReplicas() && now-m.began >= slowLease {
		p.slowUntil[m.LeaseTo] = now + slowRest
	}
	if succeeded {
		p.finished = append(p.finished, timedMove{m, now})
	} else {
		p.resting[m.Range.Id] = now + failureRest
	}
}

// round is the state of one call of Plan.
type round struct {
	*Planner
	now     time.Duration
	cluster *Cluster
	self    *store
	// idle is the ranges that may be moved, in random order.
	idle  []candidate
	moves []Move

	// share is what this store has once the moves under way have ended.
	share
	// gave is what it lately gave to others.
	gave                     map[*store]share
	replicaMoves, leaseMoves int
	young, electing          int
}

// share is a part of the cluster's work.
type share struct {
	replicas, leases    int
	load, bytes, writes float64
}

// candidate is a range with no change of replicas under way.
type candidate struct {
	Range
	voters []*store
	// home is the cell of its newest replica. Adding a replica in another cell thus moves its home,
	// and whoever holds the range brings the other replicas after.
	home  *cell
	taken bool
}

func (p *Planner) newRound(now time.Duration, c *Cluster, ranges []Range) *round {
	r := &round{
		Planner: p, now: now, cluster: c, self: c.find(p.self), idle: make([]candidate, 0, len(ranges)),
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
	voters := make([]*store, 0, Replicas*len(ranges))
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
func (r *round) consider(own Range, buffer []*store) []*store {
	d := own.Descriptor
	m, moving := r.moving[d.Id]
	if self := d.ReplicaOn(r.self.ID); self == nil || self.Role == wire.Replica_LEARNER || self.Role == wire.Replica_OUTGOING {
		return buffer
	}
	if m.Remove != r.self.ID {
		r.replicas++
		r.bytes += own.Bytes
		r.writes += own.Writes
	}
	if own.Young {
		r.young++
	}
	if own.Held && m.LeaseTo == 0 {
		r.leases++
		r.load += own.Load
	}
	if _, resting := r.resting[d.Id]; moving || resting {
		return buffer
	}
	c := candidate{Range: own}
	// An idle store has no busy lease.
	c.Fresh = c.Fresh && r.self.Load > r.cluster.load.slack
	start, newest := len(buffer), uint32(0)
	for _, replica := range d.Replicas {
		if replica.Role != wire.Replica_VOTER {
			return buffer[:start]
		}
		s := r.cluster.find(replica.Store)
		if buffer = append(buffer, s); replica.Serial >= newest {
			newest, c.home = replica.Serial, s.cell
		}
	}
	c.voters = slices.Clip(buffer[start:])
	if r.idle = append(r.idle, c); own.Unheld && c.healthy() {
		r.electing++
	}
	return buffer
}

func (r *round) countGift(m Move) {
	to := r.cluster.find(cmp.Or(m.LeaseTo, m.Add))
	gift := r.gave[to]
	if m.LeaseTo != 0 {
		gift.leases++
		gift.load += m.load
	}
	if m.Add != 0 {
		gift.replicas++
		gift.bytes += m.bytes
		gift.writes += m.writes
	}
	r.gave[to] = gift
}

func (r *round) countMove(m Move) {
	if r.countGift(m); m.ChangesReplicas() {
		r.replicaMoves++
	} else {
		r.leaseMoves++
	}
}

func (r *round) replicasOn(s *store) int   { return s.Replicas + r.gave[s].replicas }
func (r *round) leasesOn(s *store) int     { return s.Leases + r.gave[s].leases }
func (r *round) loadOn(s *store) float64   { return s.Load + r.gave[s].load }
func (r *round) bytesOn(s *store) float64  { return s.Bytes + r.gave[s].bytes }
func (r *round) writesOn(s *store) float64 { return s.Writes + r.gave[s].writes }

func (r *round) mayMoveReplica() bool {
	return r.replicaMoves < maxReplicaMoves && len(r.paced) < pacedMoves
}

func (r *round) mayMoveLease() bool { return r.leaseMoves < maxLeaseMoves }

// start plans a move, unless too many of its kind are under way.
func (r *round) start(c *candidate, m Move) {
	if !m.ChangesReplicas() && !r.mayMoveLease() || m.ChangesReplicas() && !r.mayMoveReplica() {
		return
	}
	if m.ChangesReplicas() && m.LeaseTo == 0 && !r.pace(m) {
		return
	}
	m.Range, m.began, c.taken = c.Descriptor, r.now, true
	m.load, m.bytes, m.writes = c.Load, c.Bytes, c.Writes
	r.moves, r.moving[m.Range.Id] = append(r.moves, m), m
	r.countMove(m)
	if m.LeaseTo != 0 {
		r.leases--
		r.load -= c.Load
	}
	if m.Remove == r.self.ID {
		r.replicas--
		r.bytes -= c.Bytes
		r.writes -= c.Writes
	}
}

// pace reports whether a replica move may begin now, and if so counts it.
func (r *round) pace(m Move) bool {
	if r.cluster.load.mean <= pacedLoad {
		return true
	}
	gifts := 0
	for _, earlier := range r.paced {
		if earlier.Add == m.Add {
			gifts++
		}
	}
	if gifts*len(r.self.cell.stores) >= pacedGifts {
		return false
	}
	r.paced = append(r.paced, timedMove{m, r.now})
	return true
}

func (r *round) eachHeld(plan func(*candidate)) {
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
