package pace

import "time"

const (
	// sampleTime is how long a rate is measured for.
	sampleTime = 200 * time.Millisecond
	// A gap that would gather fewer items than this saves too little for the time that it costs.
	worthItems = 12
	// Gaps are given up if the rate falls below this share of what it is without them.
	keptShare = 0.8
	// A verdict stands for verdictTime. One against gaps stands twice as long each time that it is repeated.
	verdictTime    = 4 * time.Second
	longestVerdict = 64 * time.Second
)

// Governor decides whether a queue should leave gaps between its batches, which makes them larger and
// cheaper. Independent arrivals lose nothing by that but a little time. Callers that each wait for an answer
// before they ask again lose throughput instead, and gain nothing. The two look alike, so the governor tries
// both ways in turn, and keeps the gaps only if as much work arrives with them as without.
//
// It is not safe for concurrent use.
type Governor struct {
	waiting bool
	// items have arrived since the time began.
	items int64
	began time.Duration
	// free is the latest rate without gaps.
	free float64
	// The present verdict ends at until. patience is how long the last one against gaps stood.
	until, patience time.Duration
}

// Waits is told of each batch, at the monotonic time now, and reports whether the gap should follow it.
func (g *Governor) Waits(now time.Duration, items int64, gap time.Duration) bool {
	g.items += items
	elapsed := now - g.began
	if elapsed < sampleTime {
		return g.waiting
	}
	rate := float64(g.items) / elapsed.Seconds()
	g.items, g.began = 0, now
	switch {
	case rate*gap.Seconds() < worthItems && (!g.waiting || elapsed > 2*sampleTime):
		*g = Governor{began: now}
	case !g.waiting:
		if g.free = rate; now >= g.until {
			g.waiting, g.until = true, now+verdictTime
		}
	case rate >= keptShare*g.free:
		g.waiting, g.patience = now < g.until, 0
	case now <= g.until-verdictTime+2*sampleTime:
		g.patience = min(max(2*g.patience, verdictTime), longestVerdict)
		g.waiting, g.until = false, now+g.patience
	default:
		// The load itself has fallen, since the gaps did no harm at first.
		g.waiting, g.until = false, now
	}
	return g.waiting
}
