package route

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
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
	// The table is watched for a new holder after firstWatch, and then ever more rarely.
	firstWatch = 4 * time.Millisecond
)

// retries paces the calls that a pass has left unserved.
type retries struct {
	// unserved is for calls that found no holder, and refused for those that it had no room for. lost is for ranges
	// that have stayed away for longer than a failover takes. They have a budget each, so that neither a hot key nor
	// a lost range can delay a failover.
	unserved, refused, lost retry.Policy
	refusedCalls            atomic.Int64
}

func (r *retries) init() {
	r.unserved, r.refused = Soon, retry.Policy{First: 100 * time.Millisecond, Max: 3 * time.Second}
	r.unserved.Budget, r.refused.Budget = retry.NewBudget(retryBurst, retriesPerSecond), retry.NewBudget(maxRefused, retriesPerSecond)
	r.lost = Soon
	r.lost.Budget = retry.NewBudget(retryBurst, retriesPerSecond)
}

func (r *retries) succeeded(retried bool) {
	r.unserved.Budget.Succeeded(retried)
	r.refused.Budget.Succeeded(retried)
	r.lost.Budget.Succeeded(retried)
}

// pause waits between passes, and returns false if the call is to fail.
func (c *call) pause(ctx context.Context) bool {
	r := c.router
	// The budgets let only a trickle through, so Close must end the wait for them.
	ctx, cancel := r.WhileOpen(ctx)
	defer cancel()
	r.strays.enter()
	defer r.strays.leave()
	c.waited = true
	if c.searcher != nil && c.searcher.over.Load() {
		defer r.searches.leave(c.searcher, false) // only once it has its place in the queue, so that the search goes on
		c.searcher = nil
	}
	held := c.queued
	if c.searcher == nil && !c.hasHolder(r.reachable) {
		c.noteFailover()
		if evicted := c.joinSearch(ctx); c.searcher == nil {
			c.endPass()
			return !evicted && ctx.Err() == nil
		}
	}
	if c.endPass() {
		r.refresh(c.key(), c.req.Reverse(), c.pass >= replaceFrom, c.pass-1)
	}
	switch {
	case held:
		return Soon.Wait(ctx, 1) // the holder has kept it for a long time, so this is no retry to be paid for
	case c.searcher != nil:
		policy := r.retries.unserved
		if time.Since(c.searcher.began) > failoverTime {
			policy = r.retries.lost
		}
		if !c.awaitRetry(ctx, r.searches.pause(c.searcher, policy), policy.Budget) {
			return false
		}
		r.searches.beginPass(c.searcher)
		return true
	case c.refused:
		defer r.retries.refusedCalls.Add(-1)
		return r.retries.refusedCalls.Add(1) <= maxRefused && r.retries.refused.Wait(ctx, c.pass)
	}
	return c.awaitRetry(ctx, r.retries.unserved.Delay(c.pass), r.retries.unserved.Budget)
}

// noteFailover excuses the router's backlog if the holder is out of reach. It opens no link to find out, since in a
// large cluster a node keeps to its grid.
func (c *call) noteFailover() {
	if r := c.router; !r.backlog.failover.Load() && (*r.links.Load())[c.route.Holder] != nil && !r.reachable(c.route.Holder) {
		r.backlog.failover.Store(true)
	}
}

// awaitRetry waits for a pause and then for a budget, or until the router has heard of a new holder.
func (c *call) awaitRetry(ctx context.Context, pause time.Duration, budget *retry.Budget) bool {
	if !pace.Sleep(ctx, pause) {
		return false
	}
	if budget.TrySpend() {
		return true
	}
	turn, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.router.watchHolder(turn, c.route, bytes.Clone(c.key()), c.req.Reverse(), cancel)
	budget.Spend(turn)
	return ctx.Err() == nil
}

// watchHolder calls found once the table has a holder for key that is within reach, and newer than the route's.
func (r *Router) watchHolder(ctx context.Context, missed *wire.Route, key []byte, reverse bool, found func()) {
	for began := r.mono(); pace.Sleep(ctx, min(firstWatch+(r.mono()-began)/4, searchTime/2)); {
		known := r.table.Find(key, reverse)
		if known.GetHolder() != 0 && (known.Holder != missed.Holder || known.Term > missed.Term) && r.reachable(known.Holder) {
			found()
			return
		}
	}
}

// stopSearching lets another call search or, with news, lets all go on.
func (c *call) stopSearching(news bool) {
	if c.searcher != nil {
		c.router.searches.leave(c.searcher, news)
		c.searcher = nil
	}
}
