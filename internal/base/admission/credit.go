package admission

import (
	"math"
	"time"

	"github.com/tallowmere/waybill/internal/base/cores"
)

// Credit is how many calls a sender may have unanswered at a node, in units of 1/OneCall. With less than one call,
// it may have one, and must leave a pause between them. So any number of senders can share a small node.
type Credit uint32

const (
	// OneCall is the credit for one small call at a time.
	OneCall Credit = 64
	// MaxCredit is the most that a node grants a sender.
	MaxCredit = 16 << 10 * OneCall

	// A request counts once more against credit for each bytesPerCall.
	bytesPerCall = 8 << 10
	// With credit c under one call, calls start pauseUnit * (1/c - 1) apart.
	pauseUnit = 20 * time.Millisecond
)

func (c Credit) pause() time.Duration {
	if c >= OneCall {
		return 0
	}
	return pauseUnit * time.Duration(OneCall-c) / time.Duration(max(c, 1))
}

const (
	// period is how often credit is set anew.
	period = 50 * time.Millisecond
	// Credit changes by the pressure to the power of -gain in a period, but grows by at most maxGrowth.
	gain      = 0.3
	maxGrowth = 1.5
	// Credit that is not needed falls, by decay in a period, to headroom times what the busiest sender uses, or
	// to a sender's share of what the node could take from all at once, which is at least leastShare.
	decay      = 0.95
	headroom   = 4
	leastShare = 4
	// Commits that wait for something other than the node's cores leave each sender keptCalls, or its share if that is less.
	keptCalls = 32
	// A sender tells its use only when it sends, which one without credit cannot. So what it has told lasts for a while,
	// or a stall would pass for an idle moment, and the next cut would start from nothing.
	busiestHalfLife = 400 * time.Millisecond
)

// regulator sets the credit that a node grants each of its senders alike. Those who want less use less, so the
// busiest are held back first, and equally. It has no lock and no clock.
type regulator struct {
	targets   [queues]target
	tolerance tolerance
	// burst is the calls that all senders together may send in one lane to a node that has been idle.
	burst   float64
	senders int
	lanes   [Lanes]laneCredit
	load    float64
	idle    func() float64
}

// laneCredit is the credit of one lane.
type laneCredit struct {
	// calls is the credit, and busiest the most that a sender has used of late.
	calls, busiest float64
}

// pressure is a queue's load, less what is tolerated.
type pressure struct {
	share float64
	// lag is how long work takes in the queue.
	lag time.Duration
}

func greater(p, q pressure) pressure {
	if q.share > p.share {
		return q
	}
	return p
}

func newRegulator(burst int64) regulator {
	r := regulator{targets: targets, tolerance: tolerance{limit: fullTolerance, idle: 1, idleOfLate: 1}, burst: float64(burst), idle: cores.Idle}
	for l := range r.lanes {
		r.lanes[l].calls = r.burst
	}
	return r
}

func (r *regulator) credits() (c Credits) {
	for l, a := range r.lanes {
		c[l] = Credit(min(max(a.calls*float64(OneCall), 1), float64(MaxCredit)))
	}
	return c
}

// wanted is where a lane's credit goes while the load is low.
func (r *regulator) wanted(a laneCredit) float64 {
	return min(max(r.share(), headroom*a.busiest), float64(MaxCredit/OneCall))
}

// share is each sender's part of the burst.
func (r *regulator) share() float64 { return max(r.burst/float64(max(r.senders, 1)), leastShare) }

func (r *regulator) addSenders(n int) {
	r.senders += n
	for l, a := range r.lanes {
		r.lanes[l].calls = min(a.calls, r.wanted(a))
	}
}

// resting reports whether further periods without work would change nothing.
func (r *regulator) resting() bool {
	for _, a := range r.lanes {
		if a.calls != r.wanted(a) || headroom*a.busiest >= a.calls {
			return false
		}
	}
	return r.load == 0 && r.tolerance.limit == fullTolerance
}

// endPeriod is told what the queues did in the time that has passed, and the most credit that a sender used.
func (r *regulator) endPeriod(passed time.Duration, samples [queues]sample, busiest Weights) {
	var heldBack [Lanes]bool
	for l := range r.lanes {
		a := &r.lanes[l]
		a.busiest = max(float64(busiest[l]), a.busiest*halved(passed, busiestHalfLife))
		heldBack[l] = a.busiest > a.calls/2
	}
	r.tolerance.update(samples[Commits], passed, heldBack[Writes], r.idle())
	tolerated := [queues]time.Duration{Commits: min(r.tolerance.limit, mostTolerated)}
	var pressures [queues]pressure
	r.load = 0 // Bulk work gives way to all of it, tolerated or not.
	for q, s := range samples {
		t := &r.targets[q]
		t.learn(s, passed, heldBack[Writes] || heldBack[Reads])
		r.load = max(r.load, t.load(s, passed, 0))
		pressures[q] = pressure{t.load(s, passed, tolerated[q]), s.typical}
	}
	// Fewer reads make commits quicker only if those are late for lack of cores. Cached gets are in no queue, so they can cause that unseen.
	crowded := pressure{min(pressures[Commits].share, r.tolerance.starvation()), pressures[Commits].lag}
	writes := &r.lanes[Writes]
	had := writes.calls
	for l, commits := range [Lanes]pressure{Writes: pressures[Commits], Reads: crowded} {
		a := &r.lanes[l]
		a.follow(greater(pressures[Batches], commits), r.wanted(*a), passed)
	}
	// No cut shortens a wait for some ranges' slow followers, so it would go on until the other ranges had no commits either.
	if pressures[Batches].share <= 1 && r.tolerance.waitsElsewhere(samples[Commits]) {
		writes.calls = max(writes.calls, min(had*maxGrowth, keptCalls, r.share()))
	}
}

func (a *laneCredit) follow(p pressure, wanted float64, passed time.Duration) {
	switch {
	case p.share > 1:
		// A long queue shows the effect of a cut only after as long, and must not be cut for all that time.
		a.calls = min(a.calls, max(a.busiest, 1)) * math.Pow(p.share, -min(gain, float64(passed)/float64(p.lag)))
		a.calls = max(a.calls, 1/float64(OneCall))
	case a.calls < wanted:
		a.calls = min(a.calls*min(math.Pow(p.share, -gain), maxGrowth), wanted)
	default:
		a.calls = max(a.calls*decay, wanted)
	}
}
