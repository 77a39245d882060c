package route

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
)

// A read whose holder has stalled, or is out of reach, is diverted: it goes to a follower in the first place. It is then an
// ordinary call, which shares packets and waits for credit, and the holder gets no copy unless the follower declines.

// shuns reports whether reads do better to go to a follower than to a holder. It opens no link to find out.
func (r *Router) shuns(holder wire.StoreID) bool {
	l := (*r.links.Load())[holder]
	if holder == 0 || r.FoundSilent(holder) {
		return true
	}
	if l == nil {
		return false
	}
	if s := l.up(); s != nil {
		return s.stalled()
	}
	return !r.reachable(holder)
}

// mayDivert charges the budget if a holder has only stalled, and the follower may have too (A4).
func (r *Router) mayDivert(holder wire.StoreID, to follower) bool {
	l := (*r.links.Load())[holder]
	if l == nil || to.session == nil {
		return true
	}
	s := l.up()
	return s == nil || !s.stalled() || to.outlasts(s) || !to.session.stalled() && r.hedger.spend(r.mono(), 0)
}

// divert returns a follower's answer to a read, or else reports whether it has asked any. It leaves req as it was.
func (r *Router) divert(ctx context.Context, req *wire.Request, holder wire.StoreID, stage admission.Stage, into *result) (_ *wire.Response, asked bool) {
	req.Hedge = true
	defer func() { req.Hedge = false }()
	but := append(make([]wire.StoreID, 0, 3), holder)
	for began := r.mono(); r.mono() < began+followerPatience && r.ended(ctx) == nil; asked = true {
		f := r.follower(req, but...)
		if f.store == 0 || !r.mayDivert(holder, f) {
			break
		}
		got := r.askFollower(ctx, req, f, stage, into)
		r.learnFrom(f, got.resp)
		if got.hedged || r.accept(got.resp, r.mono() < began+soonestLate+followerTime) {
			return got.resp, true
		}
		if got.resp.GetHedged() { // Any other follower would decline too.
			return nil, true
		}
		but = append(but, f.store)
	}
	return nil, asked
}

// askFollower sends one copy, which is hedged in its turn if it is late.
func (r *Router) askFollower(ctx context.Context, req *wire.Request, f follower, stage admission.Stage, into *result) reply {
	r.hedger.count()
	if f.session == nil {
		return r.exchangeLocally(ctx, req.CloneVT(), nil, stage)
	}
	w := r.newCopy(ctx, req, false, stage)
	w.mayHedge = true
	f.session.enqueue(w)
	return into.decode(r.await(ctx, f.session, w))
}

// divert reports whether a follower has answered the get.
//
//go:noinline
func (p PendingGet) divert(ctx context.Context) bool {
	w, g, r := p.w, &p.w.get, p.w.get.router
	if w.to.hint.Generation() == 0 || !r.shuns(w.to.store) {
		return false
	}
	m := BorrowMessages()
	defer m.Release()
	var resp *wire.Response
	if resp, g.diverted = r.divert(ctx, stamped(ctx, g.requestIn(m)), w.to.store, w.stage, &m.result); resp != nil {
		g.standIn = new(foundIn(resp))
	}
	w.mayHedge = !g.diverted
	return resp != nil
}

func anyStore(wire.StoreID) bool { return true }

// divert asks followers, once in a call, if its holder is no use.
func (c *call) divert(ctx context.Context, holder wire.StoreID) (resp *wire.Response) {
	if r := c.router; !c.diverted && r.mayHedge(c.req) && !c.req.Hedge && (r.shuns(holder) || c.route != nil && c.missesHolder(anyStore)) {
		resp, c.diverted = r.divert(ctx, c.req.CloneVT(), holder, c.stage(ctx), c.result)
	}
	return resp
}
