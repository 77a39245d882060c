package kvservice

import (
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/network/reactor"
)

const (
	gapPeriod = 100 * time.Millisecond
	// A node that gets fewer requests a second than this can afford a packet for each.
	busyRate = 5000
	// Otherwise its routers share about this many packets a second.
	packetRate = 4000
	// Timers cannot keep a shorter gap, and a longer one would take too much of a read's time.
	shortestGap, longestGap = time.Millisecond, 4 * time.Millisecond
	// With more streams than this, a busy node asks its clients to use relays.
	crowdedStreams = 48
	// A router whose callers are independent puts their calls together before it sends a node eagerRate packets a second.
	// So the callers of one that does wait for their answers.
	eagerRate = 750
	// From pollRate such packets a second, the next comes too soon for a sleep to pay.
	pollRate = 8000
	// Packets with more requests than this on average show so many callers that polling would hardly raise their rate.
	pollRequests = 1.5
)

// gapMeter works out the gap that the node asks its routers to leave between batches. A packet costs as much as
// ten reads, and no router can see how many others there are. It also works out how the reactor should wait for those packets.
type gapMeter struct {
	period, streams, requests atomic.Int64
	// unpaced counts the batches that no gap follows.
	unpaced atomic.Int64
	gap     atomic.Int64
	crowded atomic.Bool
}

// note counts a batch. lastPeriod belongs to its stream. Once in each period it passes the next way of resting to restAs.
func (m *gapMeter) note(now time.Duration, lastPeriod *int64, requests int, steady bool, restAs func(reactor.Rest, time.Duration)) {
	period := int64(now / gapPeriod)
	if last := m.period.Load(); period > last && m.period.CompareAndSwap(last, period) {
		restAs(m.decide(float64(period-last)*gapPeriod.Seconds()), 2*gapPeriod)
	}
	if !steady {
		m.unpaced.Add(1)
	}
	m.requests.Add(int64(requests))
	if *lastPeriod != period {
		*lastPeriod = period
		m.streams.Add(1)
	}
}

// decide takes the counts of the last seconds.
func (m *gapMeter) decide(seconds float64) reactor.Rest {
	streams, requests, unpaced := m.streams.Swap(0), float64(m.requests.Swap(0))/seconds, float64(m.unpaced.Swap(0))/seconds
	gap := min(time.Duration(streams)*time.Second/packetRate, longestGap).Truncate(shortestGap)
	if requests < busyRate {
		gap = 0
	}
	crowded, rest := gap > 0 && streams > crowdedStreams, reactor.Asleep
	switch {
	case unpaced >= max(pollRate, eagerRate*float64(streams)):
		if requests <= pollRequests*unpaced {
			rest = reactor.Polling
		}
	case crowded && unpaced >= packetRate:
		rest = reactor.InRounds
	}
	m.gap.Store(int64(gap))
	m.crowded.Store(crowded)
	return rest
}

func (m *gapMeter) wanted() time.Duration { return time.Duration(m.gap.Load()) }
