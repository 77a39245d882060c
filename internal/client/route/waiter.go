package route

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// A waiter that is reused keeps buffers of at most this size.
const keptBytes = 4 << 10

// reply is how one copy of a request ended.
type reply struct {
	resp *wire.Response
	// answered stands for resp on the way from a session to the caller: the waiter has the answer.
	answered bool
	// Without a response: why, and whether the node may have got the request.
	err    error
	sent   bool
	silent bool
}

// waiter is one copy of a request, from when it is queued until it has its reply. Whoever takes it out
// of the session's queue or table without passing it on sends that reply.
type waiter struct {
	// The caller encodes the request, outside any lock, and so has it back whenever it leaves.
	request  wire.Draft
	class    class
	patience patience
	sentAt   int // the session's tick
	sentTime time.Duration
	// claimed is set by the sender or by a caller that leaves, whichever comes first.
	claimed atomic.Bool
	replies chan reply
	answer  wire.Answer
	buffer  []byte      // holds the answer, if that is small
	overdue *time.Timer // made by the first call to the router's own node
}

func newWaiter() any { return &waiter{replies: make(chan reply, 1)} }

// deliver hands the caller a copy of an answer.
func (w *waiter) deliver(a wire.Answer) {
	if len(a.Bytes) <= keptBytes {
		w.buffer = append(w.buffer[:0], a.Bytes...)
		a.Bytes = w.buffer
	} else {
		a.Bytes = bytes.Clone(a.Bytes)
	}
	w.answer = a
	w.replies <- reply{answered: true}
}

// exchangeOn sends one copy of a request on a session, and waits for its reply.
func (r *Router) exchangeOn(ctx context.Context, s *session, req *wire.Request, forward bool, silences int, into *result) reply {
	w := r.newCopy(ctx, req, forward, silences)
	if req.Urgent {
		s.hurry(w)
	} else {
		s.enqueue(w)
	}
	return r.await(ctx, s, w, into)
}

func (r *Router) newCopy(ctx context.Context, req *wire.Request, forward bool, silences int) *waiter {
	w := r.waiters.Get().(*waiter)
	w.request.Set(req, timeoutOf(ctx), forward)
	w.class, w.patience = classOf(req), patienceFor(req, w.request.Size(), silences)
	w.claimed.Store(false)
	return w
}

func (r *Router) await(ctx context.Context, s *session, w *waiter, into *result) (got reply) {
	if done := ctx.Done(); done == nil {
		got = <-w.replies
	} else {
		select {
		case got = <-w.replies:
		case <-done:
			return reply{sent: w.claimed.Swap(true), err: s.link.errorf("has not answered")}
		}
	}
	if !got.answered {
		return got
	}
	got = into.decode(&w.answer, len(w.answer.Bytes) <= keptBytes)
	if w.answer.Bytes = nil; w.request.Size() <= keptBytes {
		r.waiters.Put(w)
	}
	return got
}

// exchangeLocally has the router's own node serve one copy of a request. A hung disk keeps it no longer
// than it would one from another node.
func (r *Router) exchangeLocally(ctx context.Context, req *wire.Request, silences int) reply {
	local, err := r.attached()
	if err != nil {
		return reply{err: err}
	}
	w := r.waiters.Get().(*waiter)
	patience := time.Duration(patienceFor(req, req.SizeVT(), silences).answer) * tickEvery
	if w.overdue == nil {
		w.overdue = time.NewTimer(patience)
	} else {
		w.overdue.Reset(patience)
	}
	own := req.CloneVT()
	own.TimeoutMs = timeoutOf(ctx)
	local.Submit(own, func(resp *wire.Response) { w.replies <- reply{resp: resp} })
	silent := false
	select {
	case got := <-w.replies:
		w.overdue.Stop()
		r.waiters.Put(w)
		return got
	case <-w.overdue.C:
		probeOverdue.Hit()
		silent = true
	case <-ctx.Done():
	case <-r.tasks.ctx.Done():
	}
	return reply{sent: true, silent: silent, err: api.Errorf(api.Code_UNAVAILABLE, "node %d has not answered", wire.NodeOf(r.node.Self))}
}

// timeoutOf returns a request's timeout_ms.
func timeoutOf(ctx context.Context) uint32 {
	deadline, ok := ctx.Deadline()
	if !ok {
		return 0
	}
	return uint32(min(max(time.Until(deadline), 0), time.Hour)/time.Millisecond) + 1
}
