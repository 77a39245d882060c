package route

import (
	"cmp"
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
)

// Try is a request, and what has come of it.
type Try struct {
	Request *wire.Request
	// Response is nil if the request has yet to be served. Doubt is as for Send.
	Response *wire.Response
	Doubt    bool

	session *session
	waiter  *waiter
	local   chan *wire.Response
	result  result
}

// TryAll is for a node's router, and for requests that use no credit. It sends each request once to the holder that the table names, and waits for
// them all on the caller's goroutine, which also gives those for its own node to serve. They must not change
// afterwards. What is left without a response is for Send.
func (r *Router) TryAll(ctx context.Context, tries []*Try, serve func(*wire.Request, func(*wire.Response))) {
	for _, t := range tries {
		switch route := r.table.Find(t.Request.Key, false); {
		case route.GetHolder() == 0:
		case r.isSelf(route.Holder):
			t.local = make(chan *wire.Response, 1)
		default:
			r.start(ctx, t, route)
		}
	}
	for _, t := range tries {
		if local := t.local; local != nil {
			t.Request.TimeoutMs = timeoutOf(ctx)
			serve(t.Request, func(resp *wire.Response) { local <- resp })
		}
	}
	for _, t := range tries {
		switch {
		case t.session != nil:
			r.conclude(t, t.result.decode(r.await(ctx, t.session, t.waiter)))
		case t.local != nil:
			select {
			case resp := <-t.local:
				r.conclude(t, reply{resp: resp})
			case <-ctx.Done():
				t.Doubt = true
			}
		}
	}
}

func (r *Router) start(ctx context.Context, t *Try, route *wire.Route) {
	corner := r.via(route.Holder, t.Request)
	if t.session = r.link(cmp.Or(corner, route.Holder)).up(); t.session == nil {
		return
	}
	t.waiter = r.newCopy(ctx, t.Request, corner != 0, admission.Urgent)
	if t.waiter.to = (destination{route: route, store: route.Holder}); t.Request.Urgent {
		t.session.hurry(t.waiter)
	} else {
		t.session.enqueue(t.waiter)
	}
}

func (r *Router) conclude(t *Try, got reply) {
	if got.resp == nil {
		t.Doubt = got.sent
		return
	}
	r.Learn(got.resp.Routes...)
	switch e := got.resp.Error; {
	case got.resp.Redirect:
	case e == nil:
		t.Response = got.resp
	case e.Code == api.Code_OUTCOME_UNKNOWN || e.Code == api.Code_INTERNAL:
		t.Doubt = true
	case e.Code != api.Code_UNAVAILABLE && e.Code != api.Code_OVERLOADED:
		t.Response = got.resp
	}
}
