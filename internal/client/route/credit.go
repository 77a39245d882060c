package route

import (
	"cmp"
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
	// writes is judged by itself too, or an excess of transactions would be lost among the reads that are served.
	// Judging each lane only by itself would take twice as long to find an excess of both.
	all, writes admission.Backlog
	// flows is what the windows have done in this tick.
	flows [admission.Lanes]admission.Flow
	// refused counts the calls that the process's door has failed since the last tick.
	refused [admission.Lanes]atomic.Int64
	stuck   atomic.Bool
	// failover is set by calls that find a range's holder out of reach, or without its lease.
	failover atomic.Bool
}

// tick comes after that of each window. It reports whether there is no backlog.
func (b *backlog) tick(now time.Duration) (gone bool) {
	if b.failover.Swap(false) {
		b.all.NoteFailover()
		b.writes.NoteFailover()
	}
	for l := range admission.Lanes {
		// A backlog that is being shed would seem to have ended, if its windows saw only the calls that the door lets in.
		if refused := b.refused[l].Swap(0); b.order(l) == admission.Shedding {
			b.flows[l].Added += int(refused)
		}
	}
	flow := b.flows[admission.Writes].Plus(b.flows[admission.Reads])
	b.all.Tick(now, flow)
	b.writes.Tick(now, b.flows[admission.Writes])
	b.stuck.Store(b.all.Stuck() || b.writes.Stuck())
	clear(b.flows[:])
	return flow.Waiting == 0 && b.order(admission.Writes) == admission.OldestFirst
}

// order is taken up only by those of a lane's windows whose queues are standing.
func (b *backlog) order(l admission.Lane) admission.Order {
	if l == admission.Reads {
		return b.all.Order()
	}
	return max(b.all.Order(), b.writes.Order())
}

// AdmitTransaction fails with OVERLOADED while the transactions that have begun keep piling up. A transaction
// asks for credit only where it first reads, which need not be the node that cannot keep up with its commits.
func (r *Router) AdmitTransaction(ctx context.Context) error {
	stage := stageOf(ctx)
	if r.backlog.stuck.Load() && stage == admission.Fresh {
		probeShed.Hit()
		return errShed
	}
	return r.admit(stage, admission.Writes)
}

// AdmitGet fails with OVERLOADED if the process has no time for a new get. It comes before Get.
func (r *Router) AdmitGet(ctx context.Context) error { return r.admit(stageOf(ctx), admission.Reads) }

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

type mayWriteKey struct{}

// MayWrite returns the context for the first read of a transaction that may write, which waits for the credit of commits.
func MayWrite(ctx context.Context) context.Context {
	return context.WithValue(ctx, mayWriteKey{}, true)
}

// inLaneOf moves the weight of such a read.
func inLaneOf(ctx context.Context, w admission.Weights) admission.Weights {
	if w.Lane() == admission.Reads && ctx.Value(mayWriteKey{}) != nil {
		return admission.Weights{admission.Writes: w[admission.Reads]}
	}
	return w
}

// weightOf returns how much credit a request of some size uses.
func weightOf(req *wire.Request, size int) admission.Weights {
	switch {
	case !usesCredit(req):
		return admission.Weights{}
	case req.Commit != nil || req.Refresh != nil || req.Get.GetLockOwner() != 0 || req.Scan.GetLockOwner() != 0:
		return admission.Writes.Weight(size)
	}
	return admission.Reads.Weight(size)
}

// creditsOf returns what a batch grants, which is zero if nothing has changed.
func creditsOf(news *wire.ResponseBatch) admission.Credits {
	return admission.Credits{admission.Writes: admission.Credit(news.Credit), admission.Reads: admission.Credit(cmp.Or(news.ReadCredit, news.Credit))}
}

// credit is a router's windows at one node, one for each lane. Its owner has a lock for it.
type credit struct {
	windows [admission.Lanes]window
	router  *Router
}

type window struct {
	*admission.Window[*waiter]
	// resume has the owner call ready, once a pause is over.
	resume *time.Timer
	// admitted has a client's owner pass on to the window what the process has admitted, and call ready.
	admitted func(calls int)
}

// process is shared by all the clients of a program, as its cores are. A node's own load limits its router.
var process admission.Process

// admit fails a client's new call, before it has cost anything more, if its process has no time for it (A1).
func (r *Router) admit(stage admission.Stage, lane admission.Lane) error {
	if stage != admission.Fresh || r.node != nil || process.Door.Admit() {
		return nil
	}
	r.backlog.refused[lane].Add(1)
	return errSwamped
}

func newCredit(r *Router, granted admission.Credits, resume func()) credit {
	c := credit{router: r}
	for l := range c.windows {
		c.windows[l] = window{Window: admission.NewWindow[*waiter](granted[l], r.mono), resume: time.AfterFunc(time.Hour, resume)}
		c.windows[l].resume.Stop()
	}
	return c
}

func (c *credit) inFlight() (w admission.Weights) {
	for l := range w {
		w[l] = int32(c.windows[l].InFlight())
	}
	return w
}

func (c *credit) grant(granted admission.Credits) {
	for l, credit := range granted {
		c.windows[l].Grant(credit)
	}
}

func (c *credit) release(weight admission.Weights) {
	for l, calls := range weight {
		c.windows[l].Release(int(calls))
	}
}

// Try counts a copy as sent if it need not wait.
func (c *credit) Try(weight admission.Weights, stage admission.Stage) bool {
	l := weight.Lane()
	return c.windows[l].Try(int(weight[l]), stage)
}

// Remove takes out and returns the waiting copies that match.
func (c *credit) Remove(match func(*waiter) bool) (removed []*waiter) {
	for _, w := range c.windows {
		removed = append(removed, w.Remove(match)...)
	}
	return removed
}

// within makes the windows a process's, or undoes that.
func (c *credit) within(p *admission.Process) {
	for _, w := range c.windows {
		w.Within(p)
	}
}

// offer reports whether a copy is to be sent now. Otherwise it waits, or has its reply.
func (c *credit) offer(w *waiter) bool {
	l := w.weight.Lane()
	window := &c.windows[l]
	verdict := window.Offer(w, int(w.weight[l]), w.stage)
	switch verdict {
	case admission.Wait:
		probeWaited.Hit()
		w.short.Store(true)
		window.arrange()
	case admission.Shed:
		w.shed()
	}
	window.ask()
	return verdict == admission.Send
}

// ready appends the copies that need wait no longer, and gives back those whose leases have left meanwhile. Sent and
// redirected, each would cost many times what it does in a batch, so the longer a backlog, the slower it would be served.
func (c *credit) ready(to []*waiter) []*waiter {
	for l := range c.windows {
		window := &c.windows[l]
		for w, ok := window.Next(); ok; w, ok = window.Next() {
			if !c.router.outdated(w.to) {
				to = append(to, w)
				continue
			}
			probeMoved.Hit()
			c.release(w.weight)
			w.end(reply{err: errMoved, outdated: true})
		}
		window.arrange()
	}
	return to
}

// ask does so as soon as nothing admitted is left, since a window that sheds has no calls that wait.
func (w *window) ask() {
	if w.Ask() {
		go process.Admit(w.admitted)
	}
}

// arrange has the owner call ready again, if no answer will.
func (w *window) arrange() {
	w.ask()
	if pause, ok := w.Pause(); ok {
		w.resume.Reset(pause)
	}
}

// tick adds the windows to the router's backlog, and returns how many copies wait in each. It first gives back to their
// callers those that wait for the wrong node, which may have little credit to give.
func (c *credit) tick() (waiting [admission.Lanes]int) {
	r := c.router
	for l, window := range c.windows {
		for _, w := range window.Sweep(func(w *waiter) bool { return r.outdated(w.to) }) {
			w.end(reply{outdated: true})
		}
		shed, flow := window.Tick(r.backlog.order(admission.Lane(l)))
		for _, w := range shed {
			w.shed()
		}
		r.backlog.flows[l], waiting[l] = r.backlog.flows[l].Plus(flow), flow.Waiting
	}
	return waiting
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

// shareProcess has a client's process admit the session's new calls while it is behind.
func (s *session) shareProcess() {
	s.credit.within(&process)
	for l := range s.credit.windows {
		w := &s.credit.windows[l]
		w.admitted = func(calls int) {
			s.queueMu.Lock()
			w.Admitted(calls)
			s.queueMu.Unlock()
			s.resume()
		}
	}
}

// resume sends the calls that need wait no longer.
func (s *session) resume() { s.release(admission.Weights{}) }
