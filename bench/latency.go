package main

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

func reportLatencies(measure string, l loadgen.Latencies) {
	report("waybill", measure+"-p50", ms(l.Percentile(50)), "ms")
	report("waybill", measure+"-p99", ms(l.Percentile(99)), "ms")
}

// period is a stretch of time.
type period struct{ from, to time.Time }

// during returns the latencies of the requests that overlap any of the events, which are in order
// and do not overlap each other.
func during(requests, events []period) (met loadgen.Latencies) {
	for _, r := range requests {
		next, _ := slices.BinarySearchFunc(events, r.from, func(e period, t time.Time) int { return e.to.Compare(t) })
		if next < len(events) && !events[next].from.After(r.to) {
			met = append(met, r.to.Sub(r.from))
		}
	}
	return met
}
