package route

import (
	"context"
	"sync/atomic"

	"github.com/tallowmere/waybill/internal/base/admission"
)

// StartRequest is [admission.Starter.Go], with places to spare while some nodes keep calls waiting. It is for clients.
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

// tickStarter tells a client's starter which calls are stalled.
func (r *Router) tickStarter() {
	var stall admission.Stall
	stall.Add(int(r.strays.came.Swap(0)), int(r.strays.waiting.Load()))
	for _, l := range *r.links.Load() {
		if s := l.session.Load(); s != nil {
			stall.Add(s.callers.sinceLastTick(), s.unanswered()+s.uncredited())
		}
	}
	r.starter.Tick(stall)
}

func (c *callers) sinceLastTick() int {
	last := c.ticked
	c.ticked = c.calls.Load()
	return int(c.ticked - last)
}

func (s *session) uncredited() int {
	s.queueMu.Lock()
	defer s.queueMu.Unlock()
	return s.credit.Waiting()
}
