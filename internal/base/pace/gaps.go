package pace

import "time"

const (
	// Gaps are given up once they end, on average, with this share of their length in which nothing came.
	wastedShare = 0.45
	// That average is over about this many gaps.
	averagedGaps = 16
	// They are also given up once half of the last comparedGaps have ended with the same number of calls under way. The
	// others end while some callers are between an answer and their next call.
	comparedGaps = 32
	// They are tried again after a rest, which doubles each time that they prove no better.
	firstRest, longestRest = 250 * time.Millisecond, 30 * time.Second
)

// Gaps decides whether a queue should leave gaps between its batches, which makes them larger and cheaper.
//
// Independent arrivals lose only a little time by that. Callers that each wait for an answer before they ask again
// lose throughput and gain nothing. They show in when they arrive: all together early in a gap, whose rest is wasted.
// If their answers take most of a gap, they show in their number, which comes up again and again.
//
// It is not safe for concurrent use. Times are monotonic.
type Gaps struct {
	wasted float64
	calls  [comparedGaps]int
	// left counts the gaps since the last rest.
	left        int
	until, rest time.Duration
}

// Worthwhile reports whether the next batch should wait for a gap to end.
func (g *Gaps) Worthwhile(now time.Duration) bool { return now >= g.until }

// Left is told of a gap, of when the last call came before its end, and of how many were then queued or unanswered.
func (g *Gaps) Left(began, lastArrival, ended time.Duration, calls int) {
	g.calls[g.left%comparedGaps] = calls
	wasted := float64(ended-max(lastArrival, began)) / float64(max(ended-began, 1))
	g.wasted += (wasted - g.wasted) / averagedGaps
	g.left++
	same := 0
	for _, earlier := range g.calls[:min(g.left, comparedGaps)] {
		if earlier == calls {
			same++
		}
	}
	if g.wasted < wastedShare && same < comparedGaps/2 {
		return
	}
	if g.left > 16*averagedGaps {
		g.rest = 0
	}
	g.rest = min(max(2*g.rest, firstRest), longestRest)
	g.wasted, g.left, g.until = wastedShare/2, 0, ended+g.rest
}
