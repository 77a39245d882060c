package route

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/retry"
)

var (
	probeWaited = probe.New("request_waited_for_credit")
	probeShed   = probe.New("request_failed_for_overload")
	probeMoved  = probe.New("request_followed_lease_at_its_turn")

	// errMoved goes with the reply to a copy whose lease has left by the time that it has credit.
	errMoved = errors.New("the range's lease has moved")

	errShed = api.Errorf(api.Code_OVERLOADED, "the cluster is overloaded, and this client has more calls than it can serve in time; send fewer, or add nodes")

	errSwamped = api.Errorf(api.Code_OVERLOADED, "this program starts more calls than its cores can run; start them with DB.Go, send fewer, or give it more cores")
)

// backlog is the state of all of a router's calls that wait for credit. The router's ticker owns it.
type backlog struct {
	admission.Backlog
	stuck atomic.Bool
	// failover is set by calls that find a range's holder out of reach, or without its lease.
	failover atomic.Bool
}

func (b *backlog) tick(now time.Duration, flow admission.Flow) {
	if b.failover.Swap(false) {
		b.NoteFailover()
	}
	b.Tick(now, flow)
	b.stuck.Store(b.Stuck())
}

// AdmitTransaction fails with OVERLOADED while the transactions that have begun keep piling up. A transaction
// asks for credit only where it first reads, which need not be the node that cannot keep up with its commits.
func (r *Router) AdmitTransaction(ctx context.Context) error {
	stage := stageOf(ctx)
	if r.backlog.stuck.Load() && stage == admission.Fresh {
		probeShed.Hit()
		return errShed
	}
	return r.admit(stage)
}

// AdmitGet fails with OVERLOADED if the process has no time for a new get. It comes before Get.
func (r *Router) AdmitGet(ctx context.Context) error { return r.admit(stageOf(ctx)) }

// stageOf returns the stage of new work. A job has been admitted as a whole.
func stageOf(ctx context.Context) admission.Stage {
	switch {
	case retry.IsLongWork(ctx):
		return admission.Begun
	case admission.IsPaced(ctx):
		return admission.Paced
	}
	return admission.Fresh
}

// stage says how a copy of the call's request waits for credit.
func (c *call) stage(ctx context.Context) admission.Stage {
	switch {
	case c.req.Urgent || !usesCredit(c.req):
		return admission.Urgent
	// One that is sent on to a new holder has had its turn.
	case !c.req.Begins() || c.doubt || c.searcher != nil || c.sentOn:
		return admission.Begun
	}
	stage := stageOf(ctx)
	if c.moved {
		return max(stage, admission.Moved)
	}
	if stage == admission.Fresh && c.waited {
		return admission.Retried
	}
	return stage
}

// usesCredit is false for the pages of long reads. They wait at their node, and leave all of a window to other calls.
func usesCredit(req *wire.Request) bool { return req.UsesCredit() && !req.LongRead() }

// weightOf returns how much credit a request of some size uses.
func weightOf(req *wire.Request, size int) int {
	if !usesCredit(req) {
		return 0
	}
	return admission.Weight(size)
}

// credit is a router's window at one node. Its owner has a lock for it.
type credit struct {
	*admission.Window[*waiter]
	router *Router
	// resume has the owner call ready, once a pause is over.
	resume *time.Timer
	// admitted has a client's owner pass on to the window what the process has admitted, and call ready.
	admitted func(calls int)
}

// process is shared by all the clients of a program, as its cores are. A node's own load limits its router.
var process admission.Process

// admit fails a client's new call, before it has cost anything more, if its process has no time for it (A1).
// Dear calls are left to their windows, which would take a backlog for ended if some failed unseen.
func (r *Router) admit(stage admission.Stage) error {
	if stage != admission.Fresh || !r.cheap.Load() {
		return nil
	}
	if admitted := process.Door.Admit(); !admitted {
		return errSwamped
	}
	return nil
}

func newCredit(r *Router, granted admission.Credit, resume func()) credit {
	c := credit{Window: admission.NewWindow[*waiter](granted, r.mono), router: r, resume: time.AfterFunc(time.Hour, resume)}
	c.resume.Stop()
	return c
}

// offer reports whether a copy is to be sent now. Otherwise it waits, or has its reply.
func (c credit) offer(w *waiter) bool {
	verdict := c.Offer(w, w.weight, w.stage)
	switch verdict {
	case admission.Wait:
		probeWaited.Hit()
		w.short.Store(true)
		c.arrange()
	case admission.Shed:
		w.shed()
	}
	c.ask()
	return verdict == admission.Send
}

// ready appends the copies that need wait no longer, and gives back those whose leases have left meanwhile. Sent and
// redirected, each would cost many times what it does in a batch, so the longer a backlog, the slower it would be served.
func (c credit) ready(to []*waiter) []*waiter {
	for w, ok := c.Next(); ok; w, ok = c.Next() {
		if !c.router.outdated(w.to) {
			to = append(to, w)
			continue
		}
		probeMoved.Hit()
		c.Release(w.weight)
		w.end(reply{err: errMoved, outdated: true})
	}
	c.arrange()
	return to
}

// ask does so as soon as nothing admitted is left, since a window that sheds has no calls that wait.
func (c credit) ask() {
	if c.Ask() {
		go process.Admit(c.admitted)
	}
}

// arrange has the owner call ready again, if no answer will.
func (c credit) arrange() {
	c.ask()
	if pause, ok := c.Pause(); ok {
		c.resume.Reset(pause)
	}
}

// tick first gives back to their callers the copies that wait for the wrong node, which may have little credit to give.
func (c credit) tick(r *Router, order admission.Order) admission.Flow {
	for _, w := range c.Sweep(func(w *waiter) bool { return r.outdated(w.to) }) {
		w.end(reply{outdated: true})
	}
	shed, flow := c.Tick(order)
	for _, w := range shed {
		w.shed()
	}
	return flow
}

func (got *reply) missedLease() bool { return got.outdated && errors.Is(got.err, errMoved) }

// outdated reports whether a store that was taken for a range's holder is now known not to be. It decodes no route.
func (r *Router) outdated(to destination) bool {
	if !to.isHolder() {
		return false
	}
	start, term := to.route.GetRange().GetStart(), to.route.GetTerm()
	if to.route == nil {
		start, term = to.hint.Start(), to.hint.Term()
	}
	known := r.table.Hint(start, false)
	return known.Holder() != 0 && known.Holder() != to.store && known.Range() == to.rangeID() && known.Term() > term
}

// shed is kept out of line, so that its reply takes no room on the stack of a call that has credit.
//
//go:noinline
func (w *waiter) shed() {
	probeShed.Hit()
	w.end(reply{err: errShed, shed: true})
}

// Gone reports whether the caller of a copy that has not been sent has left.
func (w *waiter) Gone() bool { return w.claimed.Load() }

func (s *session) admitted(calls int) {
	s.queueMu.Lock()
	s.credit.Admitted(calls)
	s.queueMu.Unlock()
	s.release(0)
}
