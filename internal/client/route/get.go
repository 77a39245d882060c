package route

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/route/table"
)

// Get is Do for a read of one key as of at, or of the present if that is zero. An absent key is found deleted.
func (r *Router) Get(ctx context.Context, key []byte, at hlc.Timestamp) (wire.Found, error) {
	get := r.NewGet(key, at)
	get.w.get.anyTime = false
	get.Await(ctx)
	return get.Finish(ctx)
}

// PendingGet is Router.Get in steps: Await it, and then Finish it, once each.
//
// The most common call makes no message, and fits the 2 KiB of stack with which a goroutine starts, since to grow that costs a third
// as much as the call. So its steps follow one another in place of calling each other, and none holds a reply in its frame.
type PendingGet struct{ w *waiter }

// getState is what a waiter keeps between the steps of a PendingGet.
type getState struct {
	router *Router
	key    []byte
	at     hlc.Timestamp
	// session is nil if the get must go the long way.
	session *session
	learns  bool
	// anyTime is that of wire.Request.
	anyTime bool
	// left says that the caller's context ended before the reply came.
	left bool
	// diverted says that a follower has been asked in place of the holder, and standIn is what that found.
	diverted bool
	standIn  *wire.Found
	// lookedOut is set if other gets wait for this one.
	lookedOut func()
}

// NewGet keeps key until Finish. A follower may answer it, and a read of the present then has an old timestamp.
func (r *Router) NewGet(key []byte, at hlc.Timestamp) PendingGet {
	w := r.waiters.Get().(*waiter)
	w.get.router, w.get.key, w.get.at, w.get.anyTime = r, key, at, true
	return PendingGet{w}
}

// Key returns what NewGet was given. It must come before Finish.
func (p PendingGet) Key() []byte { return p.w.get.key }

// Await sends the first copy and waits for its reply, if the way to the key's holder is known.
// If that is out of reach, it waits for the next holder, and does so once more.
func (p PendingGet) Await(ctx context.Context) {
	w := p.w
	p.route(ctx)
	for first := true; ; first = false {
		if s := w.get.session; w.mayHedge && (s == nil || s.stalled()) && p.divert(ctx) {
			return
		}
		if w.get.session != nil {
			w.get.session.enqueue(w)
			w.get.left = !w.wait(ctx.Done())
		}
		if !w.get.left && w.reply.missedLease() {
			p.reroute(ctx, admission.Moved)
			continue
		}
		if !first || w.get.left || w.reply.answer.Bytes != nil || w.reply.hedged || w.mayHedge && !w.reply.shed && p.divert(ctx) || !p.sitOut(ctx) {
			return
		}
		p.reroute(ctx, admission.Retried)
	}
}

//go:noinline
func (p PendingGet) reroute(ctx context.Context, stage admission.Stage) {
	p.w.reply = reply{}
	p.route(ctx)
	p.w.stage = max(p.w.stage, stage)
}

func (p PendingGet) route(ctx context.Context) {
	w, g := p.w, &p.w.get
	var hint table.Hint
	g.session, g.learns = g.router.detour(g.key)
	if g.session == nil {
		g.session, hint = g.router.direct(ctx, g.key, false, false)
	}
	w.setGet(g.key, g.at, timeoutOf(ctx), hint)
	w.stage = stageOf(ctx)
	w.mayHedge = !g.diverted && g.router.hedger.on.Load() && (g.anyTime || g.at != 0) && keys.Users.Contains(g.key)
	if w.stage == admission.Begun || g.at != 0 && pinOf(ctx).Run() != 0 || TimesOf(ctx) != nil {
		g.session = nil
	}
}

// Finish returns what the get found, and sends it again for that if need be.
func (p PendingGet) Finish(ctx context.Context) (wire.Found, error) {
	w, r := p.w, p.w.get.router
	if w.get.learns {
		defer r.detours.learned()
	}
	if w.get.session == nil || w.get.left || !w.reply.answer.IsFound {
		return p.goOn(ctx)
	}
	found := w.reply.answer.Found()
	r.recycle(w)
	r.retries.succeeded(false)
	return found, nil
}

// goOn finishes a get whose first copy, if it had one, found nothing.
func (p PendingGet) goOn(ctx context.Context) (wire.Found, error) {
	g, hint := p.w.get, p.w.to.hint
	if g.lookedOut != nil {
		defer g.lookedOut()
	}
	if g.standIn != nil {
		return *g.standIn, nil
	}
	if g.session == nil {
		g.router.recycle(p.w)
		return g.router.getByMessage(ctx, &g, hint, hop{}, nil)
	}
	got := g.router.replyOf(g.session, p.w, !g.left)
	if got.shed || got.left {
		return wire.Found{}, errShed
	}
	return g.router.getByMessage(ctx, &g, hint, hopTo(g.session, hint), &got)
}

func (w *waiter) setGet(key []byte, at hlc.Timestamp, timeoutMs uint32, hint table.Hint) {
	w.request.SetGet(key, at, timeoutMs)
	w.renew(admission.Reads.Weight(len(key)), len(key), admission.Fresh)
	w.to.hint, w.to.store, w.reads, w.locks, w.brief = hint, hint.Holder(), true, false, true
}

// getByMessage goes on from the reply to a first hop, or begins anew without one.
func (r *Router) getByMessage(ctx context.Context, g *getState, hint table.Hint, h hop, first *reply) (_ wire.Found, err error) {
	m := BorrowMessages()
	defer m.Release()
	c := call{router: r, req: g.requestIn(m), result: &m.result, diverted: g.diverted}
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
	}
	return foundIn(resp), nil
}

func (g *getState) requestIn(m *Messages) *wire.Request {
	m.Request.Key, m.Request.Get, m.Get.Timestamp, m.Request.AnyTime = g.key, &m.Get, g.at, g.anyTime
	return &m.Request
}

func foundIn(resp *wire.Response) wire.Found {
	if len(resp.Rows) == 0 {
		return wire.Found{ReadAt: resp.Timestamp, Deleted: true}
	}
	row := resp.Rows[0]
	return wire.Found{ReadAt: resp.Timestamp, Timestamp: row.Timestamp, Deleted: row.Deleted, Value: row.Value}
}
