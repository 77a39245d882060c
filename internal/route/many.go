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
	copies, used := make([]sent, len(reads)), map[*session]struct{}{}
	for i, req := range reads {
		route := r.cache.find(req.Key, false)
		if route.GetHolder() == 0 || r.isSelf(route.Holder) {
			continue
		}
		if s := r.link(route.Holder).up(); s != nil {
			copies[i], used[s] = sent{s, r.newCopy(ctx, req, false, 0)}, struct{}{}
		}
	}
	for _, c := range copies {
		if c.session != nil {
			c.session.enqueue(c.waiter, false)
		}
	}
	for s := range used {
		s.pacer.Hurry()
	}
	responses := make([]*wire.Response, len(reads))
	for i, c := range copies {
		if c.session == nil {
			continue
		}
		if resp := r.await(ctx, c.session, c.waiter).resp; resp != nil && resp.Error == nil && !resp.Redirect {
			responses[i] = resp
		}
	}
	return responses
}
