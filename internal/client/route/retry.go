package route

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/base/retry"
)

// Soon is the pause for something that will probably work in a moment, as when a lease is moving.
var Soon = retry.Policy{First: time.Millisecond, Max: 100 * time.Millisecond}

const (
	// A router makes retryBurst retries at once, and retriesPerSecond for as long as none of its calls succeeds.
	retryBurst       = 128
	retriesPerSecond = 16
	// Beyond maxRefused calls that wait for room, as in the queue for one key's lock, more fail at once.
	maxRefused = 2048
)

// retries paces the calls that a round has left unserved.
type retries struct {
	// unserved is for calls that found no holder, and refused for those that it had no room for. They have a budget
	// each, so that a hot key cannot delay a failover.
	unserved, refused retry.Policy
	refusedCalls      atomic.Int64
}

func (r *retries) init() {
	r.unserved, r.refused = Soon, retry.Policy{First: 100 * time.Millisecond, Max: 3 * time.Second}
	r.unserved.Budget, r.refused.Budget = retry.NewBudget(retryBurst, retriesPerSecond), retry.NewBudget(maxRefused, retriesPerSecond)
}

func (r *retries) succeeded(retried bool) {
	r.unserved.Budget.Succeeded(retried)
	r.refused.Budget.Succeeded(retried)
}

// pause waits between rounds, and returns false if the call is to fail.
func (c *call) pause(ctx context.Context) bool {
	r := c.router
	c.waited = true
	if c.scouting != nil && c.scouting.over.Load() {
		defer r.scouts.leave(c.scouting, false) // only once it has its place in the queue, so that the search goes on
		c.scouting = nil
	}
	held := c.queued
	if c.scouting == nil && !c.hasHolder(r.reachable) {
		if c.route.Holder != 0 && !r.reachable(c.route.Holder) {
			r.backlog.failover.Store(true)
		}
		if c.scouting = r.scouts.join(ctx, c.route); c.scouting == nil {
			c.endRound()
			return ctx.Err() == nil
		}
	}
	if c.endRound() {
		r.refresh(c.key(), c.req.Reverse(), c.round >= replaceFrom, c.round-1)
	}
	switch {
	case held:
		return Soon.Wait(ctx, 1) // the holder has kept it for a long time, so this is no retry to be paid for
	case c.scouting != nil:
		return r.retries.unserved.Wait(ctx, int(c.scouting.rounds.Add(1)))
	case c.refused:
		defer r.retries.refusedCalls.Add(-1)
		return r.retries.refusedCalls.Add(1) <= maxRefused && r.retries.refused.Wait(ctx, c.round)
	}
	return r.retries.unserved.Wait(ctx, c.round)
}

// stopScouting lets another call scout or, with news, lets all go on.
func (c *call) stopScouting(news bool) {
	if c.scouting != nil {
		c.router.scouts.leave(c.scouting, news)
		c.scouting = nil
	}
}
