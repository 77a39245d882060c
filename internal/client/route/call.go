package route

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/run"
)

var (
	probeForwarded  = probe.New("request_forwarded")
	probeRedirected = probe.New("request_redirected")
	probeOverloaded = probe.New("request_met_overload")
)

// Do sends a request to its range's holder, again and again if need be. It neither changes nor keeps
// req. If the response carries an error, Do returns both. For a whole transaction, use Commit.
func (r *Router) Do(ctx context.Context, req *wire.Request) (*wire.Response, error) {
	resp, _, err := r.Send(ctx, req)
	return resp, err
}

// Send is Do that also reports doubt: whether a copy of the request went unanswered, and so may have
// taken effect, or may yet, whatever the last copy's answer says.
func (r *Router) Send(ctx context.Context, req *wire.Request) (resp *wire.Response, doubt bool, err error) {
	return r.send(ctx, req, &result{})
}

func (r *Router) send(ctx context.Context, req *wire.Request, into *result) (resp *wire.Response, doubt bool, err error) {
	c := call{router: r, req: req, result: into}
	if resp, err = c.run(ctx); err != nil {
		return nil, c.doubt, Ended(ctx, err)
	}
	return resp, c.doubt, resp.Err()
}

// Relay passes on a request for a router that cannot reach the holder. It makes one pass over the
// range's replicas and leaves any waiting to that router.
func (r *Router) Relay(ctx context.Context, req *wire.Request) *wire.Response {
	c := call{router: r, req: req, result: &result{}, relay: true}
	var resp *wire.Response
	if c.route, c.cause = r.locateOnce(ctx, c.key(), req.Reverse(), 0); c.route != nil {
		resp = c.tryReplicas(ctx)
	}
	switch {
	case c.doubt && (resp == nil || resp.Error != nil || resp.Yielded || resp.CrossesRanges):
		// Only the sender can resolve the doubt, so it must hear of it.
		return wire.Failure(api.Errorf(api.Code_OUTCOME_UNKNOWN, "a forwarded request went unanswered"))
	case resp != nil:
		return resp
	case c.route != nil && !c.shed:
		return &wire.Response{Redirect: true, Routes: []*wire.Route{c.route}}
	default:
		return wire.Failure(c.cause)
	}
}

// call is one request on its way to a holder.
type call struct {
	picker
	router *Router
	req    *wire.Request
	result *result // holds the last response from another node
	relay  bool

	doubt    bool
	strayed  bool  // a store of the route has said that it has no such range
	sentOn   bool  // the last answer named a newer holder
	moved    bool  // its last copy had credit only once the lease had left
	unheld   bool  // the last replica to answer knew of no holder
	refused  bool  // the last pass ended with OVERLOADED
	waited   bool  // it has paused between passes, or waited for a node that lost the lease
	diverted bool  // it has asked a follower in place of the holder
	shed     bool  // it found no credit, and is not to wait for it
	cause    error // why the request has not been served yet
	silences int   // how often it has stopped waiting for a node
	searcher *searcher
	// missed is the last holder that has not served it.
	missed wire.StoreID
	// lostSince is when an impatient call first missed its holder.
	lostSince time.Duration
}

func (c *call) key() []byte { return routingKey(c.req) }

func routingKey(req *wire.Request) []byte {
	if req.Reverse() {
		return req.End
	}
	return req.Key
}

func (c *call) run(ctx context.Context) (resp *wire.Response, err error) {
	if times := TimesOf(ctx); times != nil && !c.req.Timed {
		return c.runTimed(ctx, times)
	}
	r := c.router
	c.req = stamped(ctx, c.req)
	if s, hint := r.direct(ctx, c.key(), c.req.Reverse(), c.req.Urgent); s != nil && s.mayTake(c.req) {
		if s.stalled() {
			if resp := c.divert(ctx, hint.Holder()); resp != nil {
				return resp, nil
			}
		}
		return c.runDirect(ctx, s, hint)
	}
	if c.route, err = r.Locate(ctx, c.key(), c.req.Reverse()); err != nil {
		return nil, err
	}
	if resp := c.divert(ctx, c.route.Holder); resp != nil {
		return resp, nil
	}
	// While others look for the holder, a pass is as good as a retry.
	c.disowned = r.searches.covers(c.route) && !r.retries.unserved.Budget.TrySpend()
	return c.makePasses(ctx, nil, !c.disowned)
}

// makePasses goes on until the call is served or fails. Unless ask is set, it begins at the end of a pass that came to resp.
func (c *call) makePasses(ctx context.Context, resp *wire.Response, ask bool) (*wire.Response, error) {
	r := c.router
	defer c.stopSearching(false)
	for ; ; ask = true {
		if ask {
			resp = c.tryReplicas(ctx)
		}
		if resp != nil {
			c.stopSearching(true)
			r.retries.succeeded(c.waited)
			return resp, nil
		}
		if c.shed {
			return nil, errShed
		}
		if c.refused || c.queued || c.searcher != nil && c.searcher.rangeID != c.route.Range.Id {
			c.stopSearching(true)
		}
		if r.ended(ctx) != nil || c.searchedLong(ctx) || !c.pause(ctx) {
			return nil, Ended(ctx, c.failure(ctx))
		}
		if cached := r.table.Find(c.key(), c.req.Reverse()); cached != nil {
			c.route = cached // The table has all that the call has heard.
		}
	}
}

// tryReplicas returns nil if no store served the request in this pass.
func (c *call) tryReplicas(ctx context.Context) *wire.Response {
	r := c.router
	c.first, c.refused = int(rand.Uint32()>>16), false
	for r.ended(ctx) == nil {
		if resp := c.divert(ctx, c.route.Holder); resp != nil {
			return resp
		}
		h, ok := c.nextHop()
		if !ok {
			break
		}
		if c.searcher != nil && !h.forward && h.store == c.route.Holder && h.store != c.searcher.missed {
			c.stopSearching(true)
		}
		if resp, over := c.heed(h, c.take(ctx, h)); over {
			return resp
		}
	}
	return nil
}

// heed acts on what a hop brought, and reports whether the pass is over. It returns resp if that is the call's result.
func (c *call) heed(h hop, resp *wire.Response) (_ *wire.Response, over bool) {
	switch {
	case c.shed:
		return nil, true
	case resp == nil:
		c.failed(h)
	case resp.Redirect:
		c.follow(h, resp.Routes)
	case resp.Error.GetCode() == api.Code_OVERLOADED && !resp.TooLate:
		probeOverloaded.Hit()
		c.cause, c.informant, c.refused = resp.Error, h.store, true
		return nil, true
	default:
		c.served(h, resp)
		return resp, true
	}
	return nil, false
}

// nextHop asks the picker, except that the first try goes by the grid if there is one.
func (c *call) nextHop() (hop, bool) {
	if !c.relay && !c.forwarded && c.pass == 0 && len(c.asked) == 0 {
		if corner := c.router.via(c.route.Holder, c.req); corner != 0 {
			return hop{store: corner, forward: true}, true
		}
	}
	return c.next(c.router.reachable)
}

// take makes one hop, and returns nil if that brought no answer.
func (c *call) take(ctx context.Context, h hop) *wire.Response {
	r := c.router
	if h.store != c.route.Holder {
		c.noteFailover() // The hop may wait for credit for a long time.
	}
	if h.forward {
		if c.relay {
			return nil
		}
		if h.store == 0 || r.isSelf(h.store) {
			l, err := r.anyLink(c.pass)
			if err != nil {
				return nil
			}
			h.store = l.store
		}
		if r.node == nil && c.stage(ctx) != admission.Urgent {
			r.strays.enter()
			done := r.link(h.store).scouts.await(ctx, c.route.Holder)
			defer done()
			r.strays.leave()
		}
		probeForwarded.Hit()
	}
	return c.responseOf(ctx, c.exchange(ctx, h))
}

// responseOf returns nil for a reply that counts as no answer, and notes why.
func (c *call) responseOf(ctx context.Context, got reply) *wire.Response {
	c.moved = got.missedLease()
	if got.outdated {
		c.waited, c.doubt = true, c.doubt || got.sent
		if known := c.router.table.Find(c.key(), c.req.Reverse()); known != nil {
			c.hear(known)
		}
		return nil
	}
	if got.silent {
		c.silences++
	}
	if got.resp == nil {
		c.doubt, c.shed = c.doubt || got.sent, got.shed
		if c.cause == nil || pace.InTime(ctx) {
			c.cause = got.err
		}
		return nil
	}
	if e := got.resp.Error; e != nil {
		c.doubt = c.doubt || e.Code == api.Code_OUTCOME_UNKNOWN || e.Code == api.Code_INTERNAL
		if e.Code == api.Code_OUTCOME_UNKNOWN || e.Code == api.Code_UNAVAILABLE {
			c.cause = e
			return nil
		}
	}
	return got.resp
}

func (c *call) follow(h hop, routes []*wire.Route) {
	probeRedirected.Hit()
	c.router.Learn(routes...)
	var heard *wire.Route
	for _, route := range routes {
		if holds(route.Range, c.key(), c.req.Reverse()) {
			heard = route
		}
	}
	c.strayed = c.strayed || heard == nil && !h.forward
	if heard != nil && heard.Holder == 0 && !h.forward && h.store == c.route.Holder {
		c.router.backlog.failover.Store(true)
		c.router.noteDisowned(h.store)
	}
	if heard != nil && !h.forward {
		c.unheld = heard.Holder == 0
	}
	c.sentOn = heard.GetHolder() != 0 && heard.Term > c.route.Term
	c.redirected(h, heard)
	c.cause = nil
}

func (c *call) served(h hop, resp *wire.Response) {
	if resp.Hedged {
		return // It says nothing of the hop's store.
	}
	if !h.forward && h.store != c.route.Holder && resp.Error == nil {
		c.router.Learn(&wire.Route{Range: c.route.Range, Holder: h.store, Term: c.route.Term})
	}
	if h.forward {
		c.router.noteForwarded(c.route.Holder)
	}
	c.router.Learn(resp.Routes...)
	// The node that passed it on knew better. Without a lookup, every later call would go the same way round.
	if h.forward && c.strayed {
		c.router.refresh(c.key(), c.req.Reverse(), true, 0)
	}
}

func (c *call) failure(ctx context.Context) error {
	cause := c.blame()
	if c.doubt && c.req.Commit != nil {
		return outcomeUnknown(cause)
	}
	if c.router.ended(ctx) == nil {
		return cause
	}
	if api.HasCode(cause, api.Code_OVERLOADED) {
		return api.Errorf(api.Code_OVERLOADED, "%v (%v)", cause, c.router.ended(ctx))
	}
	return api.Errorf(api.Code_UNAVAILABLE, "range %d is unavailable: %v (%v)", c.route.Range.Id, cause, c.router.ended(ctx))
}

// ended returns why a call cannot go on, or nil.
func (r *Router) ended(ctx context.Context) error {
	if r.Closed() {
		return errClosed
	}
	return ctx.Err()
}

// exchange sends one copy of a request and waits for its answer.
func (c *call) exchange(ctx context.Context, h hop) reply {
	r := c.router
	silent := c.silentFor(h)
	if r.isSelf(h.store) {
		own := c.req.CloneVT()
		own.Silent = silent
		return r.exchangeLocally(ctx, own, c.route, c.stage(ctx))
	}
	s, err := c.connect(ctx, h)
	if err != nil {
		return reply{err: err}
	}
	if !s.mayTake(c.req) {
		if err := s.vouch(ctx, run.ID(c.req.Run)); err != nil {
			// Only the holder can tell whether an own ID has an outcome already, so the commit must be settled.
			c.doubt = c.doubt || c.req.Commit != nil && api.HasCode(err, api.Code_CONFLICT)
			return reply{resp: wire.Failure(err)}
		}
	}
	w := r.newCopy(ctx, c.req, h.forward, c.stage(ctx))
	if silent != 0 {
		w.request.SetSilent(c.req, timeoutOf(ctx), silent)
	}
	w.patience, w.to = patienceFor(w.request.Size(), c.silences), destination{route: c.route, store: h.store}
	if h.forward {
		w.to.store = c.route.Holder
	}
	return c.send(ctx, s, w)
}

// connect does not wait long for a first connection to a holder before the other replicas have been asked, since it may be frozen.
// A client does, since a crowd of new ones must not open more connections than they need.
func (c *call) connect(ctx context.Context, h hop) (*session, error) {
	l := c.router.link(h.store)
	if c.router.node != nil && l.up() == nil && c.pass == 0 && !c.relay && h.store == c.route.GetHolder() && len(c.route.Range.Replicas) > 1 {
		brief, cancel := context.WithTimeout(ctx, soonestOverdue)
		defer cancel()
		return l.await(brief)
	}
	return l.await(ctx)
}

// silentFor returns the holder that a hop's store is to replace, if it cannot hear that either, or zero.
func (c *call) silentFor(h hop) wire.StoreID {
	holder := c.route.GetHolder()
	if h.forward || h.store == holder {
		return 0
	}
	if c.prior != 0 && h.store != c.prior {
		return c.prior
	}
	if holder != 0 && c.missesHolder(c.router.reachable) {
		c.missed = holder
	}
	if h.store == c.missed {
		return 0
	}
	return c.missed
}

func (c *call) send(ctx context.Context, s *session, w *waiter) reply {
	w.mayHedge = !c.diverted && c.router.mayHedge(c.req)
	// A call that has been sent on once has already waited for a pass.
	if c.req.Urgent || c.sentOn {
		c.sentOn = false
		s.hurry(w)
	} else {
		s.enqueue(w)
	}
	return c.result.decode(c.router.await(ctx, s, w))
}
