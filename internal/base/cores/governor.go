package cores

import (
	"math"
	"time"
)

const (
	// Threads that are busier than crowdedShare for one busyPeriod get company at once.
	busyPeriod   = 20 * time.Millisecond
	crowdedShare = 0.85
	// So do threads for which more than lateShare of the goroutines wait over lateWait. Other processes may be
	// taking their cores, or a compaction one of them.
	lateWait  = 2 * time.Millisecond
	lateShare = 0.02
	// After each calmTime, half of those go that the busiest period did not need to stay under keptShare.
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

// observe is told how much CPU time a period used, and what share of its goroutines ran late.
func (g *governor) observe(elapsed, used time.Duration, late float64) {
	cores := used.Seconds() / elapsed.Seconds()
	g.peak, g.calm = max(g.peak, cores), g.calm+elapsed
	switch {
	case cores > crowdedShare*float64(g.threads) || late > lateShare && !g.idle:
		g.threads, g.idle = min(g.threads+max(g.threads/2, 1), g.most), false
	case g.calm < calmTime:
		return
	case g.peak < idleCores:
		g.threads, g.idle = g.most, true
	default:
		needed := min(max(int(math.Ceil(g.peak/keptShare)), fewestThreads), g.threads)
		g.threads, g.idle = (g.threads+needed)/2, false
	}
	g.peak, g.calm = 0, 0
}
