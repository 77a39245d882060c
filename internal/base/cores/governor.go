package cores

import (
	"math"
	"time"
)

const (
	// Threads that are busier than crowdedShare for one busyPeriod get company at once.
	busyPeriod   = 20 * time.Millisecond
	crowdedShare = 0.85
	// After each calmTime, enough are kept for the busiest period to have filled keptShare of them.
	calmTime  = 300 * time.Millisecond
	keptShare = 0.8
	// Below idleCores there is little to save, and a burst should find all threads ready.
	idleCores = 0.3
	// fewestThreads leaves one for requests while a compaction or a collection has the other.
	fewestThreads = 2
)

// governor decides the number of threads. It does no I/O.
type governor struct {
	most, threads int
	// peak is the most cores that a period used, in the calm time since the last decision.
	peak float64
	calm time.Duration
	idle bool
}

func newGovernor(most int) *governor { return &governor{most: most, threads: most, idle: true} }

func (g *governor) period() time.Duration {
	if g.idle {
		return time.Second
	}
	return busyPeriod
}

// observe is told how much CPU time a period used.
func (g *governor) observe(elapsed, used time.Duration) {
	cores := used.Seconds() / elapsed.Seconds()
	g.peak, g.calm = max(g.peak, cores), g.calm+elapsed
	switch {
	case cores > crowdedShare*float64(g.threads):
		g.threads, g.idle = min(g.threads+max(g.threads/2, 1), g.most), false
	case g.calm < calmTime:
		return
	case g.peak < idleCores:
		g.threads, g.idle = g.most, true
	default:
		g.threads, g.idle = min(max(int(math.Ceil(g.peak/keptShare)), fewestThreads), g.threads), false
	}
	g.peak, g.calm = 0, 0
}
