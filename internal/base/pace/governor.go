package pace

import "time"

const (
	// sampleTime is how long a rate is measured for.
	sampleTime = 200 * time.Millisecond
	// A gap that would gather fewer items than this saves too little for the time that it costs.
	worthItems = 12
	// Gaps are given up if the rate falls below this share of what it is without them.
	keptShare = 0.8
	// Unless they have passed their last trial, that ends after glanceTime if the rate is below plainShare.
	glanceTime, plainShare = 30 * time.Millisecond, 0.65
	// A verdict for gaps stands for verdictTime at most. One against them stands twice as long each time that it is repeated.
	verdictTime    = 4 * time.Second
	longestVerdict = 64 * time.Second
)

// Governor decides whether a queue should leave gaps between its batches, which makes them larger and
// cheaper. Independent arrivals lose nothing by that but a little time. Callers that each wait for an answer
// before they ask again lose throughput instead, and gain nothing. The two look alike, so the governor tries
// both ways in turn, and keeps the gaps only if as much work arrives with them as without.
//
// Such callers wait for the queues of several nodes, and hardly gain if just one goes without gaps. So samples and verdicts
// end at their multiples on the wall clock, which has all nodes go without together.
//
// It is not safe for concurrent use.
type Governor struct {
	// onTrial is set in the first sample with gaps, and passed if the last such sample spoke for them.
	waiting, onTrial, passed bool
	// callersWait is set if the last trial has failed, and the one before it, if any.
	callersWait bool
	// items have arrived since the time began.
	items int64
	began time.Duration
	// free is the latest rate without gaps, and earlier the one before.
	free, earlier float64
	// The last verdict against gaps ends at until, after patience.
	until, patience time.Duration
}

// Waits is told of each batch, and of the wall clock's time. It reports whether the gap should follow the batch.
func (g *Governor) Waits(now time.Duration, items int64, gap time.Duration) bool {
	g.items += items
	began, elapsed := g.began, now-g.began
	rate := float64(g.items) / elapsed.Seconds()
	failed := g.onTrial && !g.passed && elapsed >= glanceTime && rate < plainShare*g.free
	if now/sampleTime == began/sampleTime && !failed {
		return g.waiting
	}
	tried := g.onTrial
	g.items, g.began, g.onTrial = 0, now, false
	switch {
	case elapsed < 0, rate*gap.Seconds() < worthItems && (!g.waiting || elapsed > 2*sampleTime):
		*g = Governor{began: now}
	case !g.waiting:
		// A sample in which the load rose or paused understates it, so gaps that halve the rate could seem harmless.
		steady := keptShare*rate <= g.free && rate >= plainShare*max(g.free, g.earlier)
		g.free, g.earlier, g.onTrial = rate, g.free, steady && now >= g.until
		g.waiting = g.onTrial
	case rate >= keptShare*g.free:
		g.waiting, g.patience = now/verdictTime == began/verdictTime, 0
		g.callersWait, g.passed = false, true
	case tried:
		g.patience = min(max(2*g.patience, verdictTime), longestVerdict)
		g.waiting, g.until = false, now+g.patience
		g.callersWait, g.passed = !g.passed, false
	default:
		// The load itself has fallen, since the gaps did no harm at first.
		g.waiting = false
	}
	return g.waiting
}

// CallersWait reports whether the rate has proved to depend on how soon answers come. One failure among trials that pass is no proof.
func (g *Governor) CallersWait() bool { return g.callersWait }
