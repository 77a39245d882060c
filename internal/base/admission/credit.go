package admission

import (
	"math"
	"time"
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

// Weight returns how many calls a request of some size counts as.
func Weight(bytes int) int { return 1 + bytes/bytesPerCall }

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
	// A sender tells its use only when it sends, which one without credit cannot. So what it has told lasts for a while,
	// or a stall would pass for an idle moment, and the next cut would start from nothing.
	busiestHalfLife = 400 * time.Millisecond
)

// regulator sets the one credit that a node grants each of its senders. Those who want less use less, so the
// busiest are held back first, and equally. It has no lock and no clock.
type regulator struct {
	targets   [queues]target
	tolerance tolerance
	// burst is the calls that all senders together may send to a node that has been idle.
	burst   float64
	senders int
	// calls is the credit, and busiest the most that a sender has used of late.
	calls, busiest float64
	load           float64
}

func newRegulator(burst int64) regulator {
	return regulator{targets: targets, tolerance: tolerance{limit: fullTolerance}, burst: float64(burst), calls: float64(burst)}
}

func (r *regulator) credit() Credit {
	return Credit(min(max(r.calls*float64(OneCall), 1), float64(MaxCredit)))
}

// wanted is where credit goes while the load is low.
func (r *regulator) wanted() float64 {
	return min(max(r.burst/float64(max(r.senders, 1)), leastShare, headroom*r.busiest), float64(MaxCredit/OneCall))
}

func (r *regulator) addSenders(n int) {
	r.senders += n
	r.calls = min(r.calls, r.wanted())
}

// resting reports whether further periods without work would change nothing.
func (r *regulator) resting() bool {
	return r.load == 0 && r.tolerance.limit == fullTolerance && r.calls == r.wanted() && headroom*r.busiest < r.calls
}

// endPeriod is told what the queues did in the time that has passed, and the most credit that a sender used.
func (r *regulator) endPeriod(passed time.Duration, samples [queues]sample, busiest int) {
	r.load, r.busiest = 0, max(float64(busiest), r.busiest*halved(passed, busiestHalfLife))
	heldBack := r.busiest > r.calls/2
	r.tolerance.update(samples[Commits], passed, heldBack)
	tolerated := [queues]time.Duration{Commits: min(r.tolerance.limit, mostTolerated)}
	// The pressure is the load, less what is tolerated. Bulk work gives way to all of the load.
	var pressure float64
	var lag time.Duration
	for q, s := range samples {
		t := &r.targets[q]
		t.learn(s, passed, heldBack)
		r.load = max(r.load, t.load(s, passed, 0))
		if p := t.load(s, passed, tolerated[q]); p > pressure {
			pressure, lag = p, s.typical
		}
	}
	switch wanted := r.wanted(); {
	case pressure > 1:
		// A long queue shows the effect of a cut only after as long, and must not be cut for all that time.
		r.calls = min(r.calls, max(r.busiest, 1)) * math.Pow(pressure, -min(gain, float64(passed)/float64(lag)))
		r.calls = max(r.calls, 1/float64(OneCall))
	case r.calls < wanted:
		r.calls = min(r.calls*min(math.Pow(pressure, -gain), maxGrowth), wanted)
	default:
		r.calls = max(r.calls*decay, wanted)
	}
}
