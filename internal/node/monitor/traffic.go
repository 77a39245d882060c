package monitor

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// startsApart is by how many periods the histories of nodes that were started together may differ.
const startsApart = 2

// Flow is one class of requests over one period.
type Flow struct {
	PerSecond float64
	Latency   Histogram
}

// Moment is the whole cluster's traffic over one period.
type Moment struct {
	Reads, Writes, Refused Flow
	// Lacks counts the nodes that have no record of it, because they are silent or have started since.
	Lacks int
}

// ClusterTraffic returns the last periods, newest first, and the nodes that did not answer.
func (s *Service) ClusterTraffic(ctx context.Context) (moments []Moment, silent []uint32) {
	answers, silent := gather(ctx, s, &wire.TrafficRequest{}, s.Traffic, wire.MonitorClient.Traffic)
	return align(answers, len(silent)), silent
}

// align adds the nodes' histories up by age. Their periods cannot be matched by number, since a node that stood still has one long one.
func align(answers []*wire.TrafficResponse, silent int) (moments []Moment) {
	reaches := make([]int, len(answers))
	for i, answer := range answers {
		var age time.Duration
		for _, p := range answer.Periods {
			length := time.Duration(max(p.LengthMs, 1)) * time.Millisecond
			first := int(age.Round(Period) / Period)
			age += length
			// A period that is too short for a step of its own shares that of the next.
			end := max(int(age.Round(Period)/Period), first+1)
			seconds := max(length, Period).Seconds()
			for step := first; step < min(end, keptPeriods); step++ {
				if step == len(moments) {
					moments = append(moments, Moment{})
				}
				moments[step].add(p, seconds, step == first)
			}
			reaches[i] = end
		}
	}
	for step := range moments {
		moments[step].Lacks = silent
		for _, reach := range reaches {
			if reach <= step && reach+startsApart < len(moments) {
				moments[step].Lacks++
			}
		}
	}
	return moments
}

// add spreads a period's requests evenly over its steps, but counts their latencies once: in the newest, since those that it held up ended there.
func (m *Moment) add(p *wire.TrafficPeriod, seconds float64, newest bool) {
	for flow, counts := range map[*Flow]Histogram{&m.Reads: p.Reads, &m.Writes: p.Writes, &m.Refused: p.Refused} {
		flow.PerSecond += float64(counts.Count()) / seconds
		if newest {
			flow.Latency = flow.Latency.Plus(counts)
		}
	}
}
