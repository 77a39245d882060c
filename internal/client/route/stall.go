package route

import (
	"context"
	"sync/atomic"
)

// StartRequest is its starter's Go, with places to spare while some nodes keep calls waiting. It is for clients.
func (r *Router) StartRequest(ctx context.Context, fn func(context.Context)) bool {
	return r.starter.Go(ctx, fn)
}

// strays counts the calls that wait in no session: between two passes, or for a scout or a lookout.
type strays struct{ came, waiting atomic.Int64 }

func (s *strays) enter() {
	s.came.Add(1)
	s.waiting.Add(1)
}

func (s *strays) leave() { s.waiting.Add(-1) }

func (c *callers) sinceLastTick() int {
	last := c.ticked
	c.ticked = c.calls.Load()
	return int(c.ticked - last)
}
