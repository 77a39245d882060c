// Package hlc provides timestamps and the clock that they come from.
//
// No safety rule depends on this clock: ranges order reads and writes by their own high-water marks. The clock
// keeps timestamps near real time, which makes reads across ranges fresh.
package hlc

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
)

// Timestamp is Unix nanoseconds, raised by one where two must differ. Zero means none.
type Timestamp = uint64

// Max is above every real timestamp.
const Max Timestamp = math.MaxInt64

// MaxOffset is how far any two nodes' wall clocks may differ before reads across ranges can be stale.
const MaxOffset = 250 * time.Millisecond

// Add returns t moved by d.
func Add(t Timestamp, d time.Duration) Timestamp { return Timestamp(max(int64(t)+int64(d), 0)) }

// Time converts t to calendar time.
func Time(t Timestamp) time.Time { return time.Unix(0, int64(t)).UTC() }

// Format writes t in RFC 3339 to the nanosecond, so that the text can be given back and means the same
// moment. A time cut any shorter would lie before the commit that it names.
func Format(t Timestamp) string { return Time(min(t, Max)).Format("2006-01-02T15:04:05.000000000Z") }

// Clock is a wall clock that never reads below a timestamp it has observed. Reading it leaves no
// trace, and it observes only what the cluster's clocks agree on, so it follows a wall clock that jumps ahead
// and returns. It is safe for concurrent use.
type Clock struct {
	// SteadyTime bounds how far back Steady looks. It may be changed before the clock is used.
	SteadyTime time.Duration
	// Jumps has those that this clock has seen or been told of. It may be set to nil before the clock is used, which then keeps none.
	Jumps *Jumps

	wall            func() time.Time
	observed, limit atomic.Uint64
	past            past
}

// NewClock returns a clock over the given wall clock, usually time.Now.
func NewClock(wall func() time.Time) *Clock {
	c := &Clock{SteadyTime: DefaultSteadyTime, Jumps: &Jumps{}, wall: wall, past: past{began: time.Now()}}
	c.limit.Store(Max)
	c.past.reached.Store(Max)
	return c
}

// Wall returns the wall clock's reading alone.
func (c *Clock) Wall() Timestamp { return Timestamp(c.wall().UnixNano()) }

// Now returns the current timestamp. Two calls may return the same one.
func (c *Clock) Now() Timestamp { return max(c.Wall(), c.observed.Load()) }

// Observe raises the clock to a timestamp from another node or from a commit. It refuses, and
// returns false for, one that is more than MaxOffset ahead of the wall clock, or beyond what is agreed.
func (c *Clock) Observe(t Timestamp) bool {
	for {
		seen := c.observed.Load()
		if t <= seen {
			return true
		}
		if t > min(Add(c.Wall(), MaxOffset), c.limit.Load()) {
			return false
		}
		if c.observed.CompareAndSwap(seen, t) {
			return true
		}
	}
}

// Pause returns how long to wait before looking again whether a clock that reads now has reached t. It
// is never tiny: a clock that has observed a timestamp ahead of its wall clock stands still for a while.
func Pause(now, t Timestamp) time.Duration {
	return min(max(time.Duration(min(t, Max)-now), 250*time.Microsecond), 5*time.Millisecond)
}

// Await returns once the clock has reached t.
func (c *Clock) Await(ctx context.Context, t Timestamp) error {
	for now := c.Now(); now < t; now = c.Now() {
		select {
		case <-time.After(Pause(now, t)):
		case <-ctx.Done():
			return api.Errorf(api.Code_UNAVAILABLE, "waiting for the clock to reach %d: %v", t, ctx.Err())
		}
	}
	return nil
}

// Settled returns a timestamp at or above every commit acknowledged before the call, on any node
// whose clock is within MaxOffset of this one. It takes that long or, if the clocks have been set back, until they are where they were.
func (c *Clock) Settled(ctx context.Context) (Timestamp, error) {
	t := max(c.Now(), Add(c.highestWall(), MaxOffset))
	if !c.confirmed() {
		return 0, api.Errorf(api.Code_UNAVAILABLE, "most other nodes have not confirmed this node's clock")
	}
	return t, c.Await(ctx, t)
}
