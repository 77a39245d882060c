package route

import (
	"context"
	"sync/atomic"

	"github.com/tallowmere/waybill/internal/base/admission"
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

// sinceLastTick counts the calls that have come, about by lane.
func (c *callers) sinceLastTick() (came [admission.Lanes]int) {
	all, others := c.ticked, c.tickedOthers
	c.tickedOthers, c.ticked = c.others.Load(), c.calls.Load()
	came[admission.Writes] = int(c.tickedOthers - others)
	came[admission.Reads] = max(int(c.ticked-all)-came[admission.Writes], 0)
	return came
}
