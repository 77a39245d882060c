package hlc

import (
	"sync"
	"time"
)

const (
	// DefaultSteadyTime is how long a reading must have held at most, before anything is deleted for its age (T4).
	DefaultSteadyTime = time.Hour
	// steadyGrain is the least rise of a clock's offset that is told apart.
	steadyGrain = 50 * time.Millisecond
)

// past has the lowest offsets of a clock from the monotonic one.
type past struct {
	began time.Time
	mu    sync.Mutex
	// lows rise in offset and in time. Each is the lowest since the end of the one before.
	lows []low
}

type low struct {
	offset int64
	until  time.Duration
}

// Agree tells the clock how far the cluster's clocks are agreed to have got, and the highest timestamp that it may observe (T3).
// A node's clock is told several times a second. One that is never told trusts itself.
func (c *Clock) Agree(agreed, limit Timestamp) {
	c.limit.Store(limit)
	p := &c.past
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Since(p.began)
	last := low{int64(min(agreed, c.Now())) - int64(now), now}
	for n := len(p.lows); n > 0 && p.lows[n-1].offset > last.offset-int64(steadyGrain); n-- {
		last.offset, p.lows = min(last.offset, p.lows[n-1].offset), p.lows[:n-1]
	}
	for len(p.lows) > 0 && p.lows[0].until < now-c.SteadyTime {
		p.lows = p.lows[1:]
	}
	p.lows = append(p.lows, last)
}

// Steady returns the time by which to judge whether something has reached an age, if it is then deleted. That is the lowest
// reading over that age or SteadyTime, whichever is less, carried forward on the monotonic clock. So clocks that jump
// ahead for less than that make nothing old (T4). It is zero until the clock has run for so long.
func (c *Clock) Steady(age time.Duration) Timestamp {
	p := &c.past
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Since(p.began)
	from := now - min(age, c.SteadyTime)
	switch {
	case len(p.lows) == 0:
		return c.Now()
	case from < 0:
		return 0
	}
	lows := p.lows
	for len(lows) > 1 && lows[0].until < from {
		lows = lows[1:]
	}
	return min(Timestamp(max(lows[0].offset+int64(now), 0)), c.Now())
}
