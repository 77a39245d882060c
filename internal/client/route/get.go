package route

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/route/table"
)

// Get is Do for a read of one key as of at, or of the present if that is zero. An absent key is found
// deleted. The most common call makes no message, and needs little stack.
func (r *Router) Get(ctx context.Context, key []byte, at hlc.Timestamp) (wire.Found, error) {
	stage := stageOf(ctx)
	s, learns := r.detour(key)
	if learns {
		defer r.detours.learned()
	}
	var hint table.Hint
	if s == nil {
		s, hint = r.direct(ctx, key, false, false)
	}
	if s == nil || stage == admission.Begun {
		return r.getByMessage(ctx, key, at, hint, hop{}, nil)
	}
	w := r.newGet(key, at, timeoutOf(ctx), hint)
	w.stage = stage
	s.enqueue(w)
	got := r.await(ctx, s, w)
	if got.shed || got.left {
		return wire.Found{}, errShed
	}
	if !got.answer.IsFound {
		return r.getByMessage(ctx, key, at, hint, hopTo(s, hint), &got)
	}
	r.retries.succeeded(false)
	return got.answer.Found(), nil
}

func (r *Router) newGet(key []byte, at hlc.Timestamp, timeoutMs uint32, hint table.Hint) *waiter {
	w := r.waiters.Get().(*waiter)
	w.request.SetGet(key, at, timeoutMs)
	w.renew(admission.Weight(len(key)), len(key), admission.Fresh)
	w.to, w.reads, w.locks = destination{hint: hint, store: hint.Holder()}, true, false
	return w
}

// getByMessage goes on from the reply to a first hop, or begins anew without one.
func (r *Router) getByMessage(ctx context.Context, key []byte, at hlc.Timestamp, hint table.Hint, h hop, first *reply) (_ wire.Found, err error) {
	m := BorrowMessages()
	defer m.Release()
	m.Request.Key, m.Request.Get, m.Get.Timestamp = key, &m.Get, at
	c := call{router: r, req: &m.Request, result: &m.result}
	var resp *wire.Response
	if first == nil {
		resp, err = c.run(ctx)
	} else {
		resp, err = c.afterDirect(ctx, hint, h, m.decode(*first))
	}
	switch {
	case err != nil:
		return wire.Found{}, err
	case resp.Error != nil:
		return wire.Found{}, resp.Error
	case len(resp.Rows) == 0:
		return wire.Found{ReadAt: resp.Timestamp, Deleted: true}, nil
	}
	row := resp.Rows[0]
	return wire.Found{ReadAt: resp.Timestamp, Timestamp: row.Timestamp, Deleted: row.Deleted, Value: row.Value}, nil
}
