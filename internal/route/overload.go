package route

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/waybill/api"
)

const (
	// New work that a node has refused comes back after one to two times refusedPause, and later in
	// proportion while more than waitingLevel calls wait to do so.
	refusedPause = 50 * time.Millisecond
	// Callers that each wait for their answer seldom reach waitingLevel, and just slow down. Those that
	// keep coming would pile up for ever. So a client refuses them in turn once it has been over that level
	// for longer than a failover's backlog takes to clear, or at maxWaiting.
	waitingLevel = 4096
	waitingBurst = 2 * time.Second
	maxWaiting   = 32 * waitingLevel
)

var errShed = api.Errorf(api.Code_OVERLOADED, "the cluster is overloaded, and thousands of calls already wait; send fewer, or add nodes")

// giveWay pauses after a refusal for overload, and returns false if ctx has ended.
func (c *call) giveWay(ctx context.Context) bool {
	if !c.req.Begins() {
		return Backoff(ctx, c.round+4)
	}
	waiting := &c.router.waiting.Length
	pause := refusedPause * time.Duration(max(waiting.Add(1)/waitingLevel/2, 1))
	defer waiting.Add(-1)
	return sleep(ctx, pause+rand.N(pause))
}

// sheds reports whether a call that a round has left unserved should fail at once. It need not have been
// refused: one that is sent back from a hot key's queue would otherwise wait out the whole overload.
func (c *call) sheds() bool {
	r := c.router
	if r.node != nil || !c.req.Begins() || c.doubt {
		return false
	}
	return r.waiting.Standing(time.Since(r.started)) || r.waiting.Length.Load() >= maxWaiting
}
