package kvservice

import (
	"sync/atomic"
	"time"
)

const (
	gapPeriod = 100 * time.Millisecond
	// A node that gets fewer requests a second than this can afford a packet for each.
	busyRate = 5000
	// Otherwise its routers share about this many packets a second.
	packetRate = 5000
	// Timers cannot keep a shorter gap, and a longer one would take too much of a read's time.
	shortestGap, longestGap = time.Millisecond, 4 * time.Millisecond
	// With more streams than this, a busy node asks its clients to use relays.
	crowdedStreams = 48
)

// gapMeter works out the gap that the node asks its routers to leave between batches. A packet costs as much as
// ten reads, and no router can see how many others there are.
type gapMeter struct {
	period, streams, requests atomic.Int64
	gap                       atomic.Int64
	crowded                   atomic.Bool
}

// note counts a batch. lastPeriod belongs to its stream.
func (m *gapMeter) note(now time.Duration, lastPeriod *int64, requests int) {
	period := int64(now / gapPeriod)
	if last := m.period.Load(); period > last && m.period.CompareAndSwap(last, period) {
		seconds := float64(period-last) * gapPeriod.Seconds()
		streams := m.streams.Swap(0)
		gap := min(time.Duration(streams)*time.Second/packetRate, longestGap).Truncate(shortestGap)
		if float64(m.requests.Swap(0))/seconds < busyRate {
			gap = 0
		}
		m.gap.Store(int64(gap))
		m.crowded.Store(gap > 0 && streams > crowdedStreams)
	}
	m.requests.Add(int64(requests))
	if *lastPeriod != period {
		*lastPeriod = period
		m.streams.Add(1)
	}
}

func (m *gapMeter) wanted() time.Duration { return time.Duration(m.gap.Load()) }
