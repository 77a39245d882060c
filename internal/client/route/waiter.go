package route

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/slab"
)

// A waiter that is reused keeps a buffer of at most this size.
const keptBytes = 4 << 10

// reply is how one copy of a request ended.
type reply struct {
	resp *wire.Response
	// answer stands for resp until the caller has decoded it. Its bytes are the caller's.
	answer wire.Answer
	// Without a response: why, and whether the node may have got the request.
	err    error
	sent   bool
	silent bool
	shed   bool
	// left says that its caller gave up while it waited for credit.
	left bool
	// outdated says that the lease moved while the copy waited.
	outdated bool
	// hedged says that resp is the answer to a second copy.
	hedged bool
}

// waiter is one copy of a request, from when it is queued until it has its reply. Whoever takes it out
// of the session's queue or table without passing it on sends that reply.
type waiter struct {
	// The caller encodes the request, outside any lock, and so has it back whenever it leaves.
	request wire.Draft
	to      destination
	// weight is the credit that it uses, and short says that it has had to wait for that.
	weight              admission.Weights
	stage               admission.Stage
	short               atomic.Bool
	reads, locks, brief bool
	// patience is how many ticks it waits for a node that says nothing.
	patience int
	sentAt   int // the session's tick
	// left is when it was sent. It is looked at from inquireAt on, and suspected once it has been overdue.
	// outdatedAt is when its lease was first known to have left, or zero.
	left, inquireAt, outdatedAt time.Duration
	// keptUntil is how long it is left to a node that has told of the lease's move, or zero.
	keptUntil time.Duration
	suspected bool
	// claimed is set by the sender or by a caller that leaves, whichever comes first.
	claimed atomic.Bool
	// reply is the caller's once it has received from ended.
	ended chan struct{}
	reply reply
	get   getState
	hedging
	// passed takes the reply in place of a caller, if the copy is a get that a relay passes on.
	passed passedGet
	// then takes it if the copy is a Try.
	then func(reply)
	// For the router's own node: the request, and a timer that the first such call makes.
	own     *wire.Request
	overdue *time.Timer
}

// deliver hands the caller a copy of an answer.
func (w *waiter) deliver(a wire.Answer) {
	if w.passed.to == nil {
		a.Bytes = slab.Clone(a.Bytes)
	}
	w.end(reply{answer: a})
}

// fail ends a copy that has not been sent. It is kept out of line for the same reason as shed.
//
//go:noinline
func (w *waiter) fail(err error) { w.end(reply{err: err}) }

// end gives the copy its reply.
func (w *waiter) end(got reply) {
	if w.then != nil {
		w.then(got)
	} else if p := w.passed; p.to == nil {
		w.reply = got
		w.ended <- struct{}{}
	} else {
		p.to.Passed(p.id, got.answer)
		if got.answer.Bytes != nil {
			w.passed = passedGet{}
			p.router.waiters.Put(w)
		}
	}
}

func (r *Router) newWaiter(ctx context.Context, req *wire.Request, size int, stage admission.Stage) *waiter {
	w := r.waiters.Get().(*waiter)
	w.reset(req, size, stage)
	w.weight = inLaneOf(ctx, w.weight)
	return w
}

// newCopy returns a waiter for a session.
func (r *Router) newCopy(ctx context.Context, req *wire.Request, forward bool, stage admission.Stage) *waiter {
	w := r.waiters.Get().(*waiter)
	w.request.Set(req, timeoutOf(ctx), forward)
	w.reset(req, w.request.Size(), stage)
	w.weight = inLaneOf(ctx, w.weight)
	w.brief = w.brief && !forward // The node that passes it on follows the lease itself.
	return w
}

func (w *waiter) reset(req *wire.Request, size int, stage admission.Stage) {
	w.renew(weightOf(req, size), size, stage)
	w.locks, w.brief = req.Get.GetLockOwner() != 0, isBrief(req, size)
	w.reads = req.Scan != nil || req.Get != nil && !w.locks
}

func (w *waiter) renew(weight admission.Weights, size int, stage admission.Stage) {
	w.weight, w.stage, w.patience, w.to = weight, stage, patienceFor(size, 0), destination{}
	w.claimed.Store(false)
	w.hedging, w.suspected, w.keptUntil, w.outdatedAt = hedging{}, false, 0, 0
	if w.short.Load() {
		w.short.Store(false)
	}
}

// leave is the reply for a caller that stops waiting. The waiter cannot be used again.
func (w *waiter) leave(unanswered error) reply {
	sent := w.claimed.Swap(true)
	if !sent && w.short.Load() {
		return reply{err: errShed, left: true}
	}
	return reply{sent: sent, err: unanswered}
}

// await returns a copy's reply, whose answer is yet to be decoded.
func (r *Router) await(ctx context.Context, s *session, w *waiter) reply {
	return r.replyOf(s, w, w.wait(ctx.Done()))
}

// wait reports whether the reply came before done was closed.
func (w *waiter) wait(done <-chan struct{}) (ended bool) {
	if done == nil {
		<-w.ended
		return true
	}
	select {
	case <-w.ended:
		return true
	case <-done:
		return false
	}
}

// replyOf is the caller's last use of a waiter.
func (r *Router) replyOf(s *session, w *waiter, ended bool) reply {
	if !ended {
		return w.leave(s.link.errorf("has not finished the request, which may be waiting for the range's other replicas, or for an undecided transaction or import"))
	}
	got := w.reply
	if got.answer.Bytes != nil || got.shed || got.hedged {
		r.recycle(w)
	}
	return got
}

// recycle takes a waiter that nobody else has.
func (r *Router) recycle(w *waiter) {
	if w.request.Size() <= keptBytes {
		w.reply = reply{}
		w.get = getState{}
		r.waiters.Put(w)
	}
}

// timeoutOf returns a request's timeout_ms.
func timeoutOf(ctx context.Context) uint32 {
	deadline, ok := ctx.Deadline()
	if !ok {
		return 0
	}
	return TimeoutUntil(deadline)
}
