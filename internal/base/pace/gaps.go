package pace

import "time"

const (
	// Gaps are given up once they end, on average, with this share of their length in which nothing came.
	wastedShare = 0.45
	// They are also given up once this share of them end with as many calls under way as the last.
	sameShare = 0.75
	// Those averages are over about this many gaps.
	averagedGaps = 16
	// They are tried again after a rest, which doubles each time that they prove no better.
	firstRest, longestRest = 250 * time.Millisecond, 30 * time.Second
)

// Gaps decides whether a queue should leave gaps between its batches, which makes them larger and cheaper.
//
// Independent arrivals lose only a little time by that. Callers that each wait for an answer before they ask again
// lose throughput and gain nothing. They show in when they arrive: all together early in a gap, whose rest is wasted.
// If their answers take most of a gap, they show in their number, which never changes.
//
// It is not safe for concurrent use. Times are monotonic.
type Gaps struct {
	wasted, same float64
	calls        int
	// left counts the gaps since the last rest.
	left        int
	until, rest time.Duration
}

// Worthwhile reports whether the next batch should wait for a gap to end.
func (g *Gaps) Worthwhile(now time.Duration) bool { return now >= g.until }

// Left is told of a gap, of when the last call came before its end, and of how many were then queued or unanswered.
func (g *Gaps) Left(began, lastArrival, ended time.Duration, calls int) {
	if g.same -= g.same / averagedGaps; calls == g.calls {
		g.same += 1.0 / averagedGaps
	}
	g.calls = calls
	wasted := float64(ended-max(lastArrival, began)) / float64(max(ended-began, 1))
	g.wasted += (wasted - g.wasted) / averagedGaps
	g.left++
	if g.wasted < wastedShare && g.same < sameShare {
		return
	}
	if g.left > 16*averagedGaps {
		g.rest = 0
	}
	g.rest = min(max(2*g.rest, firstRest), longestRest)
	g.wasted, g.same, g.left, g.until = wastedShare/2, sameShare/2, 0, ended+g.rest
}
