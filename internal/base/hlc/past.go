package hlc

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// DefaultSteadyTime is how long a reading must have held at most, before anything is deleted for its age (T4).
	DefaultSteadyTime = time.Hour
	// steadyGrain is the least rise of a clock's offset that is told apart.
	steadyGrain = 50 * time.Millisecond
	// farOff is how far a clock may be from the agreed time, and still be passed on.
	farOff = time.Second
)

// An Agreement is how far the cluster's clocks are agreed to have got (T3).
type Agreement struct {
	// Limit is the highest timestamp that may be observed.
	Time, Limit Timestamp
	// Confirmed is how far a majority of all the clocks has got, or zero. Time may also rest on fewer.
	Confirmed Timestamp
	// Peak is a time that other clocks have been set back from, or zero.
	Peak Timestamp
	// Stale says that Time leaves out how long the node was down.
	Stale bool
}

// past is what a clock remembers. Its offsets are from the monotonic time since began.
type past struct {
	began time.Time
	// agreed is the offset of the last agreement, and fresh says that this was not stale.
	agreed atomic.Int64
	fresh  atomic.Bool
	// reached is the highest time that a majority of all the clocks has shown.
	reached atomic.Uint64

	mu sync.Mutex
	// wall is the wall clock's last offset, and peak the highest time that the clocks may have been set back from.
	wall int64
	// confirmed is the offset of the confirmed time.
	confirmed int64
	// shared is that offset when the wall clock last agreed with it, or after its last jump, or else the first, or zero.
	shared int64
	peak   Timestamp
	// lows rise in offset and in time. Each is the lowest since the end of the one before.
	lows []low
}

type low struct {
	offset int64
	until  time.Duration
}

// Agree is called for a node's clock several times a second. A clock for which it never is trusts itself.
func (c *Clock) Agree(a Agreement) {
	c.limit.Store(a.Limit)
	p := &c.past
	p.mu.Lock()
	defer p.mu.Unlock()
	now, wall := c.noteStepBack()
	c.noteJump(a.Confirmed, wall, now)
	c.Jumps.noteRunning(a, len(p.lows) == 0)
	p.agreed.Store(int64(a.Time) - int64(now))
	p.fresh.Store(!a.Stale)
	p.confirmed = int64(a.Confirmed) - int64(now)
	if len(p.lows) == 0 || a.Confirmed > p.reached.Load() {
		p.reached.Store(a.Confirmed)
	}
	if len(p.lows) == 0 {
		p.peak = a.Limit // of the node's last run
	} else if a.Time > Add(wall, MaxOffset) {
		p.peak = max(p.peak, a.Time)
	}
	p.peak = max(p.peak, a.Peak)
	last := low{int64(min(a.Time, c.Now())) - int64(now), now}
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
// ahead for less than that make nothing old (T4), and nor do its Jumps. It is zero until the clock has run for so long.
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
	return min(Timestamp(max(lows[0].offset+int64(now), 0)), c.Now(), Add(c.Jumps.Before(c.Now(), age), age))
}

// Trusted is Now, or the agreed time while this clock is far from that. It is what a node tells its clients, and
// dates its own transactions by.
func (c *Clock) Trusted() Timestamp {
	now, agreed := c.Now(), c.agreed()
	if now < Add(agreed, -farOff) || now > Add(agreed, farOff) && c.past.fresh.Load() {
		return agreed
	}
	return now
}

// Agreed reports whether the node goes by a time as late as this clock says.
func (c *Clock) Agreed() bool {
	return c.past.fresh.Load() && c.Wall() <= Add(c.agreed(), MaxOffset)
}

// Foreseen reports whether other nodes' [Clock.Settled] allows for a commit at t. It does not for a time that only a
// minority of the clocks showed, once those have been set back.
func (c *Clock) Foreseen(t Timestamp) bool {
	return Add(t, -farOff) <= c.past.reached.Load() || t <= Add(c.Wall(), MaxOffset)
}

// confirmed reports whether a majority of the clocks has got as far as this one.
func (c *Clock) confirmed() bool {
	p := &c.past
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.lows) == 0 || int64(c.Wall()) <= p.confirmed+int64(time.Since(p.began)+MaxOffset)
}

func (c *Clock) agreed() Timestamp {
	return Timestamp(max(c.past.agreed.Load()+int64(time.Since(c.past.began)), 0))
}

// noteStepBack reads both clocks, and raises the peak if the wall clock has fallen behind. The caller holds past.mu.
func (c *Clock) noteStepBack() (now time.Duration, wall Timestamp) {
	p := &c.past
	now, wall = time.Since(p.began), c.Wall()
	if expected := Timestamp(p.wall + int64(now)); Add(wall, time.Millisecond) < expected {
		p.peak = max(p.peak, min(expected, c.limit.Load()))
	}
	p.wall = int64(wall) - int64(now)
	return now, wall
}

// highestWall returns the highest reading that the wall clock may have had, as far as other clocks agreed.
func (c *Clock) highestWall() Timestamp {
	c.past.mu.Lock()
	defer c.past.mu.Unlock()
	_, wall := c.noteStepBack()
	return max(wall, c.past.peak)
}
