package route

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/probe"
)

// A read that is late is also sent to a follower, and takes the first answer. That must not add to an overload (A4).
// So a second copy waits for no credit, and comes from a budget that only helpful hedges keep full, unless the follower
// has spoken since the holder stalled.

var (
	probeHedged   = probe.New("read_hedged")
	probeTaken    = probe.New("hedge_came_first")
	probeNoBudget = probe.New("hedge_lacked_budget")
)

const (
	// A hedge costs a token. A helpful one earns helpfulRefund, so hedging goes on while two in three are.
	mostHedges      = 256
	helpfulRefund   = 1.5
	hedgesPerSecond = 4
	// The ordinary tail of a busy node is always there, and would leave nothing for a fault. So keptHedges are only for
	// reads that have taken faultFactor times their limit.
	keptHedges  = mostHedges / 2
	faultFactor = 4
	// A hedge is helpful if it comes first, and takes no more than the read's limit and followerTime.
	followerTime = 6 * time.Millisecond
	// The next follower is asked once one has taken so long.
	followerPatience = 25 * time.Millisecond
)

// hedging is a waiter's part in this.
type hedging struct {
	// mayHedge is set before the copy is queued. The rest is its session's.
	mayHedge bool
	// asked has the stores that have had a hedge. Two are all the followers of most ranges.
	asked   [2]wire.StoreID
	hedgeAt time.Duration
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

// spend takes a token, if that leaves some.
func (h *hedger) spend(now time.Duration, kept float64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if now > h.filled {
		h.tokens, h.filled = min(h.tokens+(now-h.filled).Seconds()*hedgesPerSecond, mostHedges), now
	}
	if h.tokens < 1+kept {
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

func (h *hedger) count() {
	probeHedged.Hit()
	h.sent.Add(1)
}

// Hedges counts the hedges that the router has sent, and the reads that took their answers.
func (r *Router) Hedges() (sent, answered uint64) {
	return r.hedger.sent.Load(), r.hedger.answered.Load()
}

// Hedges reports whether the node's followers answer hedged reads.
func (c *NodeConfig) Hedges() bool { return c.Hedging != nil && c.Hedging() }

func (s *session) hearOfHedges(taken bool) {
	if s.takesHedges.Load() != taken {
		s.takesHedges.Store(taken)
		s.link.router.hedger.on.Store(taken)
	}
}

func (r *Router) mayHedge(req *wire.Request) bool { return r.hedger.on.Load() && req.Hedgeable() }

// follower is a replica that takes hedges. It has no session if it is on the router's own node.
type follower struct {
	store   wire.StoreID
	session *session
	// route is that by which it was picked.
	route *wire.Route
}

// learnFrom takes in what a follower's response, if there is one, says of the lease.
func (r *Router) learnFrom(f follower, resp *wire.Response) {
	r.Learn(resp.GetRoutes()...)
	if resp != nil && !resp.Hedged && !resp.Redirect && resp.Error == nil {
		r.Learn(&wire.Route{Range: f.route.Range, Holder: f.store, Term: f.route.Term}) // It has answered as the holder.
	}
}

// follower picks a replica of a read's range other than some, and one that has stalled only if it must. All routers prefer
// the same one, where their reads share rounds of questions and the cache.
func (r *Router) follower(req *wire.Request, but ...wire.StoreID) (picked follower) {
	route := r.table.Find(routingKey(req), req.Reverse())
	d := route.GetRange()
	for i := range d.GetReplicas() {
		switch store := d.Replicas[(d.Id+uint64(i))%uint64(len(d.Replicas))].Store; {
		case slices.Contains(but, store):
		case r.isSelf(store):
			if r.local.Load() != nil && r.node.Hedges() {
				return follower{store, nil, route}
			}
		case r.reachable(store):
			if s := r.link(store).up(); s == nil || !s.takesHedges.Load() || !s.mayTake(req) {
				continue
			} else if !s.stalled() {
				return follower{store, s, route}
			} else if picked.store == 0 {
				picked = follower{store, s, route}
			}
		}
	}
	return picked
}

// outlasts reports whether the follower has been heard since a session stalled. The fault is then not the router's, nor everyone's.
func (f follower) outlasts(s *session) bool {
	at := s.stalledAt.Load()
	return at != 0 && (f.session == nil || !f.session.stalled() && f.session.heardAt.Load() > at)
}

// hedge sends a late read's next copy, or leaves that to a later look. The caller holds s.mu.
func (s *session) hedge(id uint64, w *waiter, now time.Duration) {
	r, limit := s.link.router, s.lateness.reads.limit()
	if time.Duration(s.heardAt.Load()) < w.left {
		s.stalledAt.CompareAndSwap(0, int64(now))
	}
	if w.hedgeAt = never; w.asked[1] != 0 {
		return
	}
	age, stalled, kept := now-w.left, s.stalled(), float64(keptHedges)
	if w.hedgeAt = now + max(age/2, limit/2); stalled || age >= faultFactor*limit {
		kept = 0
	}
	// Under overload most reads are late, and must not even be decoded.
	if !stalled && !r.hedger.spend(now, kept) {
		return
	}
	req := w.request.Hedge()
	f := r.follower(req, s.link.store, w.to.store, w.asked[0])
	if f.store == 0 || stalled && !f.outlasts(s) && !r.hedger.spend(now, kept) {
		return
	}
	done := func(resp *wire.Response) {
		r.learnFrom(f, resp)
		s.takeHedge(id, resp, r.mono() < now+limit+followerTime)
	}
	if f.session == nil {
		go r.local.Load().Submit(req, done) // It may answer at once.
	} else if !f.session.sendWithinCredit(req, done) {
		return
	}
	r.hedger.count()
	w.asked, w.hedgeAt = [2]wire.StoreID{f.store, w.asked[0]}, now+followerPatience
}

// sendWithinCredit sends a copy with the others of the same look, or reports that it would have to wait. done is called only with a response.
func (s *session) sendWithinCredit(req *wire.Request, done func(*wire.Response)) (sent bool) {
	w := s.link.router.waiters.Get().(*waiter)
	w.request.Set(req, req.TimeoutMs, false)
	w.reset(req, w.request.Size(), admission.Fresh)
	w.then = func(got reply) {
		if resp := new(result).decode(got).resp; resp != nil {
			done(resp)
		}
	}
	s.queueMu.Lock()
	if sent = s.err == nil && s.credit.Try(w.weight, admission.Fresh); sent {
		s.urgent = append(s.urgent, w)
	}
	s.queueMu.Unlock()
	if sent {
		s.sendSoon()
	}
	return sent
}

// takeHedge ends a read with a follower's response, unless that declines it or the read has ended.
func (s *session) takeHedge(id uint64, resp *wire.Response, prompt bool) {
	r := s.link.router
	s.mu.Lock()
	defer s.mu.Unlock()
	switch w := s.sent.find(id); {
	case w == nil:
	case r.accept(resp, prompt):
		s.sent.take(id)
		s.release(w.weight)
		w.end(reply{resp: resp, hedged: true})
	case resp.Hedged: // Any other follower would decline too.
		w.hedgeAt = never
	default:
		w.hedgeAt = r.mono()
		s.lookBy(w.hedgeAt, w.hedgeAt)
	}
}

// accept reports whether the response to a hedge is its read's result, and then makes it one.
func (r *Router) accept(resp *wire.Response, prompt bool) bool {
	if resp == nil || resp.Redirect || resp.Error != nil {
		return false
	}
	// A replica that had the lease after all has answered as the holder, but no less in place of the first copy.
	resp.Routes, resp.Contended, resp.Hedged = nil, false, true
	probeTaken.Hit()
	r.hedger.answered.Add(1)
	if prompt {
		r.hedger.earn(helpfulRefund)
	}
	return true
}
