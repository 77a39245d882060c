// Package uptime has a monotonic clock that also counts the time for which the machine was suspended. Go's own does not,
// so a lease would seem to outlast a suspension.
package uptime

import (
	"sync"
	"sync/atomic"
	"time"
)

// grain is the least step of the wall clock that makes a Clock look for a suspension.
const grain = time.Millisecond

// Clock counts from its start. It is safe for concurrent use.
type Clock struct {
	// elapsed reads Go's two clocks, and suspended returns how long the machine has been so since it booted.
	elapsed   func() (monotonic, wall time.Duration)
	suspended func() time.Duration
	atStart   time.Duration

	mu sync.Mutex
	// lead is how far the wall clock had run ahead when missed was last brought up to date.
	lead, missed atomic.Int64
}

// Start returns a clock that reads zero.
func Start() *Clock {
	start := time.Now()
	return &Clock{suspended: suspended, atStart: suspended(), elapsed: func() (monotonic, wall time.Duration) {
		now := time.Now()
		return now.Sub(start), time.Duration(now.UnixNano() - start.UnixNano())
	}}
}

// Now reads the clock. To ask for suspensions takes a system call, so it does that only when the wall clock steps, as it does after each.
func (c *Clock) Now() time.Duration {
	monotonic, wall := c.elapsed()
	if lead := wall - monotonic; (lead - time.Duration(c.lead.Load())).Abs() > grain {
		c.mu.Lock()
		defer c.mu.Unlock()
		if missed := c.suspended() - c.atStart; missed > time.Duration(c.missed.Load())+grain {
			c.missed.Store(int64(missed))
		}
		c.lead.Store(int64(lead))
	}
	return monotonic + time.Duration(c.missed.Load())
}
