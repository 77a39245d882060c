package route

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/route/table"
)

// direct returns the session for a client's first copy of a request, if it has one: with the key's holder or, unless the
// request is urgent, with that node's relay. Nearly every call ends with that copy, and so never needs its route decoded.
func (r *Router) direct(ctx context.Context, key []byte, reverse, urgent bool) (*session, table.Hint) {
	if r.node != nil || r.ended(ctx) != nil {
		return nil, table.Hint{}
	}
	hint := r.table.Hint(key, reverse)
	if hint.Holder() == 0 || r.searches.active.Load() > 0 && r.searches.covers(hint.Route()) {
		return nil, hint
	}
	if s := r.relayFor(hint.Holder()); s != nil && !urgent {
		return s, hint
	}
	return r.link(hint.Holder()).up(), hint
}

func hopTo(s *session, hint table.Hint) hop {
	return hop{store: s.link.store, forward: s.link.store != hint.Holder()}
}

func (c *call) runDirect(ctx context.Context, s *session, hint table.Hint) (*wire.Response, error) {
	h, stage := hopTo(s, hint), c.stage(ctx)
	if err := c.router.admit(stage, inLaneOf(ctx, weightOf(c.req, 0)).Lane()); err != nil {
		return nil, err
	}
	w := c.router.newCopy(ctx, c.req, h.forward, stage)
	w.to = destination{hint: hint, store: hint.Holder()}
	return c.afterDirect(ctx, hint, h, c.send(ctx, s, w))
}

// afterDirect takes the reply to the first hop of the call's first pass.
func (c *call) afterDirect(ctx context.Context, hint table.Hint, h hop, got reply) (*wire.Response, error) {
	if resp := got.resp; resp != nil && resp.Error == nil && !resp.Redirect && len(resp.Routes) == 0 {
		c.router.retries.succeeded(false)
		return resp, nil
	}
	if c.route = hint.Route(); c.route == nil { // The get made a detour.
		c.router.Learn(got.resp.GetRoutes()...)
		return c.run(ctx)
	}
	resp, over := c.heed(h, c.responseOf(ctx, got))
	return c.makePasses(ctx, resp, !over)
}
