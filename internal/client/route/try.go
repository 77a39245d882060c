package route

import (
	"cmp"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
)

// Try is for a node's router, and for requests that use no credit. It sends one copy to a route's holder, which is another
// node, unless it reports that it has no connection there. done is called once, as Conclude would answer, and must not block.
func (r *Router) Try(route *wire.Route, req *wire.Request, done func(served *wire.Response, doubt bool)) (sent bool) {
	corner := r.via(route.Holder, req)
	s := r.link(cmp.Or(corner, route.Holder)).up()
	if s == nil || r.FoundSilent(route.Holder) {
		return false
	}
	w := r.waiters.Get().(*waiter)
	w.request.Set(req, req.TimeoutMs, corner != 0)
	w.reset(req, w.request.Size(), admission.Urgent)
	w.to = destination{route: route, store: route.Holder}
	w.then = func(got reply) {
		if got.answer.Bytes == nil {
			go done(nil, got.sent) // The session may hold its locks.
			return
		}
		if w.then = nil; w.request.Size() <= keptBytes {
			r.waiters.Put(w)
		}
		done(r.Conclude(new(result).decode(got).resp))
	}
	if req.Urgent {
		s.hurry(w)
	} else {
		s.enqueue(w)
	}
	return true
}

// Conclude takes the response to one copy of a request that was sent, or nil if none came. It returns nil if the
// request has yet to be served, which is for Send. Doubt is as for Send.
func (r *Router) Conclude(resp *wire.Response) (served *wire.Response, doubt bool) {
	if resp == nil {
		return nil, true
	}
	r.Learn(resp.Routes...)
	switch e := resp.Error; {
	case resp.Redirect:
	case e == nil:
		return resp, false
	case e.Code == api.Code_OUTCOME_UNKNOWN || e.Code == api.Code_INTERNAL:
		return nil, true
	case e.Code != api.Code_UNAVAILABLE && e.Code != api.Code_OVERLOADED:
		return resp, false
	}
	return nil, false
}

// TimeoutUntil returns the timeout_ms of a request that is sent now.
func TimeoutUntil(deadline time.Time) uint32 {
	return uint32(min(max(time.Until(deadline), 0), time.Hour)/time.Millisecond) + 1
}
