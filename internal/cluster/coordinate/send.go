package coordinate

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/route"
)

const (
	// Up to fewRequests are first tried without a goroutine for each.
	fewRequests = 8
	// maxParallel bounds the requests that one transaction has in flight.
	maxParallel = 64
)

// send starts exchanges. A small transaction's go straight to the store, or through it to its peers. The router has
// the others, and those that this first try leaves unserved.
func (t *transaction) send(all []*exchange) {
	t.open.Store(int32(len(all)) + 1)
	var rest []*exchange
	for _, x := range all {
		if x.req.Urgent = t.urgent; !t.small || !t.try(x) {
			rest = append(rest, x)
		}
	}
	if len(rest) > 0 {
		t.route(rest, len(rest) <= fewRequests)
	}
	t.ended(1)
}

// try reports whether it has found a way for an exchange that needs no goroutine.
func (t *transaction) try(x *exchange) bool {
	done := func(resp *wire.Response) {
		t.prefetch()
		if x.take(t.router.Conclude(resp)) {
			t.ended(1)
		} else {
			t.route([]*exchange{x}, false)
		}
	}
	if !t.resolving {
		x.req.TimeoutMs = route.TimeoutUntil(t.deadline)
	}
	switch req := x.req; {
	case x.holder == t.self:
		t.store.SubmitBrief(req, done)
		return true
	case req.Resolve != nil || req.Prepare != nil && len(req.Prepare.Txn.Gets) == 0: // A get's answer may be large.
		return x.holder != 0 && t.store.AskPeer(x.holder, req, done)
	}
	return false
}

// take reports whether a try has ended the exchange.
func (x *exchange) take(resp *wire.Response, doubt bool) bool {
	if x.resp, x.doubt = resp, doubt; x.resp != nil {
		x.err = x.resp.Err()
	}
	return x.resp != nil
}

// route has the router end exchanges, on a goroutine.
func (t *transaction) route(all []*exchange, together bool) {
	started := t.tasks.Go(func(ctx context.Context) {
		ctx, cancel := t.context(ctx)
		left := all
		if together {
			left = t.tryAll(ctx, all)
		}
		t.sendAll(ctx, left)
		cancel()
		t.ended(len(all))
	})
	if !started {
		for _, x := range all {
			x.end(nil, false, errStopping)
		}
		t.ended(len(all))
	}
}

// tryAll returns the exchanges that one try did not end.
func (t *transaction) tryAll(ctx context.Context, all []*exchange) (left []*exchange) {
	room, tries := make([]route.Try, len(all)), make([]*route.Try, len(all))
	for i, x := range all {
		room[i].Request, tries[i] = x.req, &room[i]
	}
	t.router.TryAll(ctx, tries, t.store.SubmitBrief)
	for i, x := range all {
		if !x.take(room[i].Response, room[i].Doubt) {
			left = append(left, x)
		}
	}
	return left
}

// sendAll sends requests in parallel, and waits for their ends.
func (t *transaction) sendAll(ctx context.Context, all []*exchange) {
	if len(all) == 0 {
		return
	}
	var group errgroup.Group
	group.SetLimit(maxParallel)
	for _, x := range all[1:] {
		group.Go(func() error { x.end(t.router.Send(ctx, x.req)); return nil })
	}
	all[0].end(t.router.Send(ctx, all[0].req))
	_ = group.Wait()
}

// end takes the result of the last copies of a request. An earlier one may have left a doubt.
func (x *exchange) end(resp *wire.Response, doubt bool, err error) {
	if x.doubt && !doubt && x.req.Commit != nil && api.HasCode(err, api.Code_UNAVAILABLE) {
		err = api.Errorf(api.Code_OUTCOME_UNKNOWN, "the transaction may or may not have committed: %v", err)
	}
	x.resp, x.doubt, x.err = resp, x.doubt || doubt, err
}
