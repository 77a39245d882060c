package route

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
)

// TryReads sends reads all at once, without a goroutine for each, to the holders that the cache names.
// It makes one try, and returns nil in place of each response that did not succeed. Those are for Do.
func (r *Router) TryReads(ctx context.Context, reads []*wire.Request) []*wire.Response {
	type sent struct {
		session *session
		waiter  *waiter
	}
	copies := make([]sent, len(reads))
	for i, req := range reads {
		route := r.cache.find(req.Key, false)
		if route.GetHolder() == 0 || r.isSelf(route.Holder) {
			continue
		}
		if s := r.link(route.Holder).up(); s != nil {
			copies[i] = sent{s, r.newCopy(ctx, req, false, 0)}
		}
	}
	for _, c := range copies {
		if c.session != nil {
			c.session.bundled.Add(1)
			c.session.enqueue(c.waiter, false)
		}
	}
	r.rounds.pacer.Hurry()
	responses, results := make([]*wire.Response, len(reads)), make([]result, len(reads))
	for i, c := range copies {
		if c.session == nil {
			continue
		}
		if resp := r.await(ctx, c.session, c.waiter, &results[i]).resp; resp != nil && resp.Error == nil && !resp.Redirect {
			responses[i] = resp
		}
		c.session.bundled.Add(-1)
	}
	return responses
}
