package balance

import (
	"math/rand/v2"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

const (
	// How many moves of each kind one store may have under way. A slow store's lease moves each wait for its
	// disk, so they all go at once.
	maxReplicaMoves = 8
	maxLeaseMoves   = 32
	// However small a replica, its move costs both stores a flush, which holds up their writes. So once
	// the stores' mean load is above pacedLoad, or their sum above pacedTotal, each starts at most pacedMoves a second,
	// and the stores of a cell together give one about pacedGifts a second.
	pacedLoad  = 20
	pacedTotal = 500
	pacedMoves = 5
	pacedGifts = 16
	// A range that lacks a replica gets it at up to repairHaste times that pace, unless its holder's store is strained.
	repairHaste = 10
	// A paced move that begins more than lateStart after its time shows that requests wait for the CPU too.
	// It takes a fifth off the haste, and each one that is in time adds hasteStep.
	lateStart = 3 * time.Millisecond
	hasteStep = 0.1
	// maxTries is how many ranges a store that has a surplus but nowhere to put it looks at in one plan.
	maxTries = 8 * maxReplicaMoves
	// failureRest is how long a range is left alone after a move of it failed.
	failureRest = 500 * time.Millisecond
	// A store that took slowLease over a lease is given no more for slowRest, unless they must move. Each
	// range is unserved for that long.
	slowLease = 2 * time.Second
	slowRest  = 15 * time.Second
	// So it is if a lease that must move was refused no sooner than this, as it is for a store that is catching up.
	slowRefusal = 500 * time.Millisecond
	// A store whose new replica failed after stuckMove or longer is shunned for shunFactor times as long, up to longestShun.
	// That leaves the time to try several others. Quicker failures are usual, and say nothing of the store.
	stuckMove   = 10 * time.Second
	shunFactor  = 10
	longestShun = time.Hour
)

// Range is one of the store's own replicas.
type Range struct {
	Descriptor *wire.Descriptor
	// Held is whether the store has the lease, and Placed whether an operator put it there lately.
	Held, Placed bool
	// Load is the cost in reads of the requests that the range gets in a second, and is zero unless it is held. Fresh says that
	// the lease has not been here long enough to tell.
	Load, Bytes float64
	Fresh       bool
	// Writes is the entries a second that the replica applies.
	Writes float64
	// Young says that the replica split, arrived or grew fast within the last few seconds.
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
	// Delay is how long to wait first. A second's paced moves would otherwise all begin together, on every store.
	Delay time.Duration
	// Why is for the log.
	Why string

	work, bytes, writes float64
	began               time.Duration
	// anyHeir says that the lease must go, to this store or another.
	anyHeir bool
}

// ChangesReplicas reports whether the move is of more than the lease.
func (m Move) ChangesReplicas() bool { return m.Add != 0 || m.Remove != 0 }

// Planner decides one store's moves. It is not safe for concurrent use. Times may be on any
// monotonic scale.
type Planner struct {
	// Still leaves leases and replicas where a test has put them, unless a repair or a drain must move them.
	Still bool

	self wire.StoreID
	rand *rand.Rand

	moving    map[uint64]Move
	resting   map[uint64]time.Duration
	slowUntil map[wire.StoreID]time.Duration
	// shunned says until when a store is a last resort for replicas.
	shunned map[wire.StoreID]time.Duration
	// finished is the moves that gossip may not show yet, oldest first.
	finished []timedMove
	// paced is the replica moves that began within the last second.
	paced []timedMove
	// haste is from 1 to repairHaste.
	haste float64
	// passes is how many ranges may still be sent to other cells before passesEnd.
	passes    int
	passesEnd time.Duration
	// busySince is when the store's work went above its share, or zero. shedding says that it acts on that.
	busySince time.Duration
	shedding  bool
	// evacuating says that leases were leaving at the last plan, and that all must.
	evacuating bool
	// writingSince is when its writes went above its share, or zero.
	writingSince time.Duration
	// The cluster's ranges were last seen to multiply at grewAt, when a store had grownTo replicas on average.
	grewAt  time.Duration
	grownTo float64
	// These are empty, and lend their room to each plan.
	spareCandidates []candidate
	spareVoters     []*store
}

type timedMove struct {
	Move
	at time.Duration
}

// NewPlanner returns a store's planner.
func NewPlanner(self wire.StoreID, rand *rand.Rand) *Planner {
	return &Planner{
		self: self, rand: rand, moving: map[uint64]Move{}, resting: map[uint64]time.Duration{}, slowUntil: map[wire.StoreID]time.Duration{},
		shunned: map[wire.StoreID]time.Duration{}, haste: repairHaste,
	}
}

// Plan returns the moves to start now. Each must be reported to Done. A store that is strained, or whose
// ranges are electing holders, makes only the moves that cannot wait.
func (p *Planner) Plan(now time.Duration, c *Cluster, ranges []Range, strained bool) []Move {
	r := p.newPlanning(now, c, ranges)
	if r.self.cell == nil {
		return nil
	}
	// In order of urgency, since they share the limits on moves.
	if !p.Still || r.self.Draining {
		r.drain()
	}
	p.evacuating = (r.self.Draining || r.self.Slow) && r.leaseMoves > 0
	r.eachHeld(func(c *candidate) { r.repair(c, strained) })
	r.shedFill()
	if p.Still {
		return r.moves
	}
	calm := !strained && r.electing <= 2+r.replicas/50
	if calm {
		r.eachHeld(r.returnLease)
		r.eachHeld(r.tidy)
	}
	r.shedWork()
	r.shedWrites()
	growing := p.growing(now, c)
	if growing || !calm {
		return r.moves
	}
	// While its ranges multiply or fill, a store cannot tell where its count will end, nor what a range will become.
	if r.young <= 2+r.replicas/50 {
		r.passRanges()
		r.giveReplicas()
		r.shedBytes()
	}
	r.giveLeases()
	return r.moves
}

// Evacuating reports whether the store is in the midst of giving all its leases away.
func (p *Planner) Evacuating() bool { return p.evacuating }

// growing reports whether the ranges of a large cluster are multiplying. That comes to its stores by turns, so
// their counts say nothing yet.
func (p *Planner) growing(now time.Duration, c *Cluster) bool {
	if mean := c.all.mean; mean > p.grownTo*(1+cellTolerance)+1 {
		p.grewAt, p.grownTo = now, mean
	} else {
		p.grownTo = min(p.grownTo, mean)
	}
	return c.all.open > LargeCluster && now-p.grewAt < c.lag()
}

// Began is told how long after its Delay a move began.
func (p *Planner) Began(late time.Duration) {
	if late > lateStart {
		p.haste = max(p.haste*4/5, 1)
	} else {
		p.haste = min(p.haste+hasteStep, repairHaste)
	}
}

// Done ends a move.
func (p *Planner) Done(now time.Duration, m Move, succeeded bool) {
	delete(p.moving, m.Range.Id)
	took := now - m.began
	if !m.ChangesReplicas() && took >= slowLease || m.anyHeir && !succeeded && took >= slowRefusal {
		p.slowUntil[m.LeaseTo] = now + slowRest
	}
	if succeeded {
		p.finished = append(p.finished, timedMove{m, now})
		return
	}
	p.resting[m.Range.Id] = now + failureRest
	if m.Add != 0 && took >= stuckMove {
		p.shunned[m.Add] = now + min(shunFactor*took, longestShun)
	}
}
