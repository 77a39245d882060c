package route

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// A read whose holder is late or out of reach is also sent to a follower, and takes the first answer. That must not add to
// an overload (A4), so a hedge waits for no credit, and comes from a budget that only helpful hedges keep full.

var (
	probeHedged   = probe.New("read_hedged")
	probeNoBudget = probe.New("hedge_lacked_budget")
)

const (
	// A hedge costs a token. A helpful one earns helpfulRefund, so hedging goes on while two in three are.
	mostHedges      = 256
	helpfulRefund   = 1.5
	hedgesPerSecond = 4
	// A hedge is helpful if it comes first, and takes no more than a follower's usual limit and the time for which that may hold a young write back.
	youngWriteTime = 6 * time.Millisecond
	// The next follower is asked once one has taken so long.
	followerPatience = 25 * time.Millisecond
	// A read whose holder is out of reach waits so long for followers, before it looks for the next holder.
	alonePatience = 100 * time.Millisecond
)

// hedging is a waiter's part in this.
type hedging struct {
	// mayHedge is set before the copy is queued. left is when it was sent, and isLate says that its caller has been told so.
	mayHedge, isLate bool
	left             time.Duration
	// The rest is the caller's. original is nil for a PendingGet, and standIn is a follower's answer.
	original *wire.Request
	standIn  *wire.Response
}

// hedger is a router's budget.
type hedger struct {
	// on is the latest word of any node on whether it takes hedges.
	on             atomic.Bool
	sent, answered atomic.Uint64

	mu     sync.Mutex
	tokens float64
	filled time.Duration
}

func (h *hedger) spend(now time.Duration) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if now > h.filled {
		h.tokens, h.filled = min(h.tokens+(now-h.filled).Seconds()*hedgesPerSecond, mostHedges), now
	}
	if h.tokens < 1 {
		probeNoBudget.Hit()
		return false
	}
	h.tokens--
	return true
}

func (h *hedger) earn(tokens float64) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.tokens = min(h.tokens+tokens, mostHedges)
}

// Hedges counts the hedges that the router has sent, and the reads that took their answers.
func (r *Router) Hedges() (sent, answered uint64) {
	return r.hedger.sent.Load(), r.hedger.answered.Load()
}

// Hedges reports whether the node's followers answer hedged reads.
func (c *NodeConfig) Hedges() bool { return c.Hedging != nil && c.Hedging() }

func (w *waiter) allowHedge(r *Router, req *wire.Request) {
	if r.hedger.on.Load() && req.Hedgeable() && !req.Hedge {
		w.mayHedge, w.original = true, req
	}
}

func (g *getState) request(ctx context.Context) *wire.Request {
	return stamped(ctx, &wire.Request{Key: g.key, Get: &wire.Get{Timestamp: g.at}, AnyTime: g.anyTime})
}

// hedgeBeside goes on with Router.wait for a copy that is late.
//
//go:noinline
func (r *Router) hedgeBeside(ctx context.Context, w *waiter) (ended bool) {
	req := w.original
	if req == nil {
		req = w.get.request(ctx)
	}
	if len(w.ended) == 0 { // The caller may have been slow to wake.
		w.standIn, ended = r.hedge(ctx, req, w.to.store, w.ended)
	}
	return ended || w.standIn == nil && w.next(ctx.Done()) == replied
}

// hedgeAlone reports whether a follower has answered a get whose holder is out of reach.
//
//go:noinline
func (p PendingGet) hedgeAlone(ctx context.Context) bool {
	w, r := p.w, p.w.get.router
	if w.mayHedge && !w.reply.shed && w.to.hint.Generation() != 0 && r.lacks(w.to.store) {
		w.standIn, _ = r.hedge(ctx, w.get.request(ctx), w.to.store, nil)
	}
	return w.standIn != nil
}

// hedgeAlone asks followers, once in a call, if its range has no holder within reach.
func (c *call) hedgeAlone(ctx context.Context) (resp *wire.Response) {
	if r := c.router; r.hedger.on.Load() && !c.hedged && c.req.Hedgeable() && !c.req.Hedge && r.lacks(c.route.Holder) {
		c.hedged = true
		resp, _ = r.hedge(ctx, c.req, c.route.Holder, nil)
	}
	return resp
}

// lacks reports whether a holder is unknown or out of reach. It opens no link to find out.
func (r *Router) lacks(holder wire.StoreID) bool {
	return holder == 0 || (*r.links.Load())[holder] != nil && !r.reachable(holder)
}

// hedge asks the replicas other than one, in turn. It returns the first answer, or else reports whether the read's
// first copy has had its reply meanwhile. That one's channel is nil if there is none.
func (r *Router) hedge(ctx context.Context, req *wire.Request, but wire.StoreID, first <-chan word) (_ *wire.Response, ended bool) {
	req = req.CloneVT()
	req.Hedge, req.Urgent = true, false
	followers := r.followers(req, but)
	answers, awaited := make(chan hedgeAnswer, len(followers)), 0
	timer := time.NewTimer(followerPatience)
	defer timer.Stop()
	for began := r.mono(); ; {
		for sent := false; !sent && len(followers) > 0; followers = followers[1:] {
			if sent = r.sendHedge(ctx, req, followers[0], answers); sent {
				awaited++
			}
		}
		if awaited == 0 || first == nil && r.mono() >= began+alonePatience {
			return nil, false
		}
		select {
		case <-first:
			return nil, true
		case a := <-answers:
			awaited--
			if r.take(a) {
				return a.resp, false
			}
			if a.resp.GetHedged() {
				return nil, false // Any other follower would decline too.
			}
		case <-timer.C:
		case <-ctx.Done():
			return nil, false
		}
		timer.Reset(followerPatience)
	}
}

// followers returns the stores to ask, with those that have stalled last.
func (r *Router) followers(req *wire.Request, but wire.StoreID) []wire.StoreID {
	key := req.Key
	if req.Reverse() {
		key = req.End
	}
	var prompt, stalled []wire.StoreID
	for _, replica := range r.table.Find(key, req.Reverse()).GetRange().GetReplicas() {
		switch store := replica.Store; {
		case store == but:
		case r.isSelf(store):
			prompt = append(prompt, store)
		case r.reachable(store):
			if s := r.link(store).up(); s != nil && s.stalled.Load() {
				stalled = append(stalled, store)
			} else {
				prompt = append(prompt, store)
			}
		}
	}
	rand.Shuffle(len(prompt), func(i, j int) { prompt[i], prompt[j] = prompt[j], prompt[i] })
	return slices.Concat(prompt, stalled)
}

// hedgeAnswer has no response if the follower's stream has ended. prompt says that it came in a helpful time.
type hedgeAnswer struct {
	resp   *wire.Response
	prompt bool
}

// take reports whether an answer is the read's result.
func (r *Router) take(a hedgeAnswer) bool {
	r.Learn(a.resp.GetRoutes()...)
	if a.resp == nil || a.resp.Redirect || a.resp.Error != nil {
		return false
	}
	// A replica that had the lease after all has answered as the holder, but no less in place of the first copy.
	a.resp.Routes, a.resp.Contended, a.resp.Hedged = nil, false, true
	r.hedger.answered.Add(1)
	if a.prompt {
		r.hedger.earn(helpfulRefund)
	}
	return true
}

// sendHedge reports whether there was a way to the store, and budget and credit for it.
func (r *Router) sendHedge(ctx context.Context, req *wire.Request, store wire.StoreID, answers chan<- hedgeAnswer) (sent bool) {
	var s *session
	own, limit, began := r.local.Load(), soonestLate, r.mono()
	if r.isSelf(store) {
		if own == nil || !r.node.Hedges() {
			return false
		}
	} else if s = r.link(store).up(); s == nil || !s.takesHedges.Load() || !s.mayTake(req) {
		return false
	}
	if !r.hedger.spend(began) {
		return false
	}
	if s != nil {
		s.mu.Lock()
		limit = s.lateness.limit()
		s.mu.Unlock()
	}
	done := func(resp *wire.Response) { answers <- hedgeAnswer{resp, r.mono() < began+limit+youngWriteTime} }
	if s == nil {
		own.Submit(req.CloneVT(), done)
	} else {
		w := r.newCopy(ctx, req, false, admission.Fresh)
		w.then = func(got reply) { done(new(result).decode(got).resp) }
		if !s.hurryWithinCredit(w) {
			r.hedger.earn(1)
			return false
		}
	}
	probeHedged.Hit()
	r.hedger.sent.Add(1)
	return true
}

// hurryWithinCredit sends a copy at once, or reports that it would have to wait.
func (s *session) hurryWithinCredit(w *waiter) (sent bool) {
	s.queueMu.Lock()
	if sent = s.err == nil && s.credit.Try(w.weight, admission.Fresh); sent {
		s.urgent = append(s.urgent, w)
	}
	s.queueMu.Unlock()
	if sent {
		s.sendUrgent()
	}
	return sent
}
