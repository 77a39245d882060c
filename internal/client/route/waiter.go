package route

import (
	"bytes"
	"context"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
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
	shed   bool
	// outdated says that the lease moved while the copy waited for credit.
	outdated bool
}

// waiter is one copy of a request, from when it is queued until it has its reply. Whoever takes it out
// of the session's queue or table without passing it on sends that reply.
type waiter struct {
	// The caller encodes the request, outside any lock, and so has it back whenever it leaves.
	request wire.Draft
	to      destination
	// weight is the credit that it uses, and short says that it has had to wait for that.
	weight       int
	stage        admission.Stage
	short        atomic.Bool
	reads, locks bool
	// patience is how many ticks it waits for a node that says nothing.
	patience int
	sentAt   int // the session's tick
	// claimed is set by the sender or by a caller that leaves, whichever comes first.
	claimed atomic.Bool
	replies chan reply
	answer  wire.Answer
	buffer  []byte // holds the answer, if that is small
	// For the router's own node: the request, and a timer that the first such call makes.
	own     *wire.Request
	overdue *time.Timer
}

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

func (r *Router) newWaiter(req *wire.Request, size int, stage admission.Stage) *waiter {
	w := r.waiters.Get().(*waiter)
	w.reset(req, size, stage)
	return w
}

// newCopy returns a waiter for a session.
func (r *Router) newCopy(ctx context.Context, req *wire.Request, forward bool, stage admission.Stage) *waiter {
	w := r.waiters.Get().(*waiter)
	w.request.Set(req, timeoutOf(ctx), forward)
	w.reset(req, w.request.Size(), stage)
	return w
}

func (w *waiter) reset(req *wire.Request, size int, stage admission.Stage) {
	w.weight, w.stage, w.patience, w.to = weightOf(req, size), stage, patienceFor(size, 0), destination{}
	w.locks = req.Get.GetLockOwner() != 0
	w.reads = req.Scan != nil || req.Get != nil && !w.locks
	w.claimed.Store(false)
	if w.short.Load() {
		w.short.Store(false)
	}
}

// leave is the reply for a caller that stops waiting. The waiter cannot be used again.
func (w *waiter) leave(unanswered error) reply {
	sent := w.claimed.Swap(true)
	if !sent && w.short.Load() {
		return reply{err: errShed}
	}
	return reply{sent: sent, err: unanswered}
}

func (r *Router) await(ctx context.Context, s *session, w *waiter, into *result) (got reply) {
	if done := ctx.Done(); done == nil {
		got = <-w.replies
	} else {
		select {
		case got = <-w.replies:
		case <-done:
			return w.leave(s.link.errorf("has not answered"))
		}
	}
	if got.answered {
		got = into.decode(&w.answer, len(w.answer.Bytes) <= keptBytes)
	} else if !got.shed {
		return got
	}
	if w.answer.Bytes = nil; w.request.Size() <= keptBytes {
		r.waiters.Put(w)
	}
	return got
}

// timeoutOf returns a request's timeout_ms.
func timeoutOf(ctx context.Context) uint32 {
	deadline, ok := ctx.Deadline()
	if !ok {
		return 0
	}
	return uint32(min(max(time.Until(deadline), 0), time.Hour)/time.Millisecond) + 1
}
