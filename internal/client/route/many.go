package route

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
)

// TryReads sends reads all at once, without a goroutine for each, to the holders that the table names.
// It makes one try, and returns nil in place of each response that did not succeed. Those are for Do.
func (r *Router) TryReads(ctx context.Context, reads []*wire.Request) []*wire.Response {
	sessions, waiters, bundles := make([]*session, len(reads)), make([]*waiter, len(reads)), map[*session][]*waiter{}
	for i, req := range reads {
		hint := r.table.Hint(req.Key, false)
		if hint.Holder() == 0 || r.isSelf(hint.Holder()) || r.ended(ctx) != nil {
			continue
		}
		req = stamped(ctx, req)
		if s := r.link(hint.Holder()).up(); s != nil && s.mayTake(req) {
			sessions[i], waiters[i] = s, r.newCopy(ctx, req, false, admission.Urgent)
			waiters[i].to = destination{hint: hint, store: hint.Holder()}
			waiters[i].mayHedge = r.mayHedge(req)
			bundles[s] = append(bundles[s], waiters[i])
		}
	}
	// They are no crowd of calls, so they neither wait for a flush nor make the next one wait.
	for s, bundle := range bundles {
		s.hurryIfCredit(bundle)
	}
	responses, results := make([]*wire.Response, len(reads)), make([]result, len(reads))
	for i, w := range waiters {
		if w == nil {
			continue
		}
		if resp := results[i].decode(r.await(ctx, sessions[i], w)).resp; resp != nil && resp.Error == nil && !resp.Redirect {
			responses[i] = resp
		}
	}
	return responses
}
