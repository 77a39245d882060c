package main

import (
	"math"
	"slices"
	"time"
)

type latencies []time.Duration

// percentile returns the least latency that p percent are at or below, or zero if there are none.
func (l latencies) percentile(p float64) time.Duration {
	if len(l) == 0 {
		return 0
	}
	slices.Sort(l)
	return l[max(int(math.Ceil(p*float64(len(l))/100)), 1)-1]
}

func (l latencies) report(measure string) {
	report("waybill", measure+"-p50", ms(l.percentile(50)), "ms")
	report("waybill", measure+"-p99", ms(l.percentile(99)), "ms")
}

// period is a stretch of time.
type period struct{ from, to time.Time }

// during returns the latencies of the requests that overlap any of the events, which are in order
// and do not overlap each other.
func during(requests, events []period) (met latencies) {
	for _, r := range requests {
		next, _ := slices.BinarySearchFunc(events, r.from, func(e period, t time.Time) int { return e.to.Compare(t) })
		if next < len(events) && !events[next].from.After(r.to) {
			met = append(met, r.to.Sub(r.from))
		}
	}
	return met
}
