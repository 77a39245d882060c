package route

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// ownNode is a router's way to the node that it runs in. The calls that it makes there for the gateway's clients
// need credit like any others.
type ownNode struct {
	Local
	mu     sync.Mutex
	credit credit
}

// Attach gives a node's router its own node.
func (r *Router) Attach(local Local) {
	n := &ownNode{Local: local}
	n.credit = newCredit(r, local.Credits(admission.Weights{}), n.resume)
	r.local.Store(n)
}

func (r *Router) attached() (*ownNode, error) {
	if n := r.local.Load(); n != nil {
		return n, nil
	}
	return nil, errStarting
}

// offer reports whether a copy may start now. Otherwise it starts once it has credit, or is shed.
func (n *ownNode) offer(w *waiter) bool {
	if w.weight == (admission.Weights{}) {
		return true
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.credit.grant(n.Credits(n.credit.inFlight().Plus(w.weight)))
	return n.credit.offer(w)
}

// start submits a copy that has its credit.
func (n *ownNode) start(w *waiter) {
	req, weight := w.own, w.weight
	if w.own = nil; w.claimed.Swap(true) {
		n.release(weight)
		return
	}
	n.Submit(req, func(resp *wire.Response) {
		w.end(reply{resp: resp})
		if weight != (admission.Weights{}) {
			n.release(weight)
		}
	})
}

func (n *ownNode) release(weight admission.Weights) {
	n.mu.Lock()
	n.credit.grant(n.Credits(n.credit.inFlight()))
	n.credit.release(weight)
	ready := n.credit.ready(nil)
	n.mu.Unlock()
	for _, w := range ready {
		n.start(w)
	}
}

func (n *ownNode) resume() { n.release(admission.Weights{}) }

func (n *ownNode) tick() {
	defer n.resume() // the credit may have grown
	n.mu.Lock()
	defer n.mu.Unlock()
	n.credit.tick()
}

// exchangeLocally has the router's own node serve one copy of a request. A hung disk keeps it no longer
// than it would one from another node. It keeps req. A hedge has no route.
func (r *Router) exchangeLocally(ctx context.Context, req *wire.Request, route *wire.Route, stage admission.Stage) reply {
	n, err := r.attached()
	if err != nil {
		return reply{err: err}
	}
	w := r.newWaiter(ctx, req, req.SizeVT(), stage)
	w.to = destination{route: route, store: r.node.Self}
	if w.overdue == nil {
		w.overdue = time.NewTimer(overdueTicks * tickEvery)
	} else {
		w.overdue.Reset(overdueTicks * tickEvery)
	}
	w.own = req
	if w.own.TimeoutMs = timeoutOf(ctx); n.offer(w) {
		n.start(w)
	} else {
		pace.Signal(r.used)
	}
	for {
		select {
		case <-w.ended:
			got := w.reply
			w.overdue.Stop()
			r.recycle(w)
			return got
		case <-w.overdue.C:
			if route == nil || !r.lostOwnLease(ctx, route) {
				w.overdue.Reset(sweepTicks * tickEvery)
				continue
			}
			probeOverdue.Hit()
		case <-ctx.Done():
		case <-r.tasks.ctx.Done():
		}
		return w.leave(api.Errorf(api.Code_UNAVAILABLE, "the range gave no answer on node %d, as when it waits for its other replicas", wire.NodeOf(r.node.Self)))
	}
}

func (r *Router) lostOwnLease(ctx context.Context, route *wire.Route) bool {
	return r.leaseLeft(route, r.node.Self) || r.inquiryLimits.well.Allow() && r.askAfter(ctx, route, r.node.Self)
}
