package coordinate

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/client/route"
)

const (
	// Up to fewRequests are first tried without a goroutine for each.
	fewRequests = 8
	// maxParallel bounds the requests that one transaction has in flight.
	maxParallel = 64
)

var probeRecalled = probe.New("attempt_recalled")

// send starts exchanges. A few are first tried with no goroutine. What that leaves unserved, the router sees through.
func (t *transaction) send(all []*exchange) {
	t.open.Store(int32(len(all)) + 1)
	t.voting.Store(int32(len(all)))
	var rest []*exchange
	for _, x := range all {
		x.req.Urgent = t.urgent && (x.req.Prepare != nil || !t.early)
		if x.req.Prepare != nil || x.req.Commit != nil {
			x.req.Run = t.run
		}
		if len(all) > fewRequests || x.req.Prepare.GetAlone() || !t.try(x) {
			rest = append(rest, x)
		}
	}
	if len(rest) > 0 {
		t.persist(rest)
	}
	t.ended(1)
}

// try sends one copy of a request the cheapest way, and reports whether there was any.
func (t *transaction) try(x *exchange) bool {
	req := x.req
	if req.Prepare != nil && t.wanted.Before(t.deadline) {
		req.TimeoutMs = route.TimeoutUntil(t.wanted)
	} else if !t.resolving {
		req.TimeoutMs = route.TimeoutUntil(t.deadline)
	}
	return t.tryAt(x.route, req, func(served *wire.Response, doubt bool) { t.tried(x, served, doubt) })
}

// tryAt is try for a request that belongs to no exchange.
func (t *transaction) tryAt(to *wire.Route, req *wire.Request, done func(served *wire.Response, doubt bool)) bool {
	holder := to.Holder
	fromStore := func(resp *wire.Response) { done(t.router.Conclude(resp)) }
	// A get's answer may be large.
	small := t.small && (req.Resolve != nil || req.Prepare != nil && len(req.Prepare.Txn.Gets) == 0)
	switch {
	case holder == 0:
		return false
	case holder == t.self:
		t.store.SubmitBrief(req, fromStore)
		return true
	case small && t.store.AskPeer(holder, req, fromStore):
		return true
	}
	return t.router.Try(to, req, done)
}

func (t *transaction) tried(x *exchange, served *wire.Response, doubt bool) {
	t.prefetch()
	if x.resp, x.doubt = served, doubt; served == nil {
		t.persist([]*exchange{x})
		return
	}
	x.err = served.Err()
	t.heard(x)
	t.ended(1)
}

// heard is told of each exchange as it ends. An attempt that is lost gives up its parts at once (X12). If it kept them
// while its other prepares wait, the oldest transaction would stand behind a chain of attempts that are all lost.
func (t *transaction) heard(x *exchange) {
	if x.req.Prepare == nil || x.req.Prepare.Books {
		return
	}
	if !x.losesAttempt() {
		t.voting.Add(-1)
	} else if t.voting.Swap(0) > 1 {
		probeRecalled.Hit()
		t.sendAside(t.recall(x), resolveTimeout)
	}
}

// sendAside sends requests whose answers do not matter.
func (t *transaction) sendAside(all []*exchange, timeout time.Duration) {
	t.tasks.Go(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		t.sendAll(ctx, all)
	})
}

// persist has the router end exchanges, on a goroutine.
func (t *transaction) persist(all []*exchange) {
	started := t.tasks.Go(func(ctx context.Context) {
		ctx, cancel := t.context(ctx)
		release := func() {}
		prepare := all[0].req.Prepare
		if prepare != nil {
			ctx, release = t.whileWanted(ctx, all...)
		}
		t.sendAll(ctx, all)
		if prepare.GetAlone() {
			t.turn = time.Now()
		}
		release()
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

// sendAll sends requests in parallel, and waits for their ends.
func (t *transaction) sendAll(ctx context.Context, all []*exchange) {
	var group errgroup.Group
	group.SetLimit(maxParallel)
	send := func(x *exchange) {
		x.end(t.router.Send(ctx, x.req))
		t.heard(x)
	}
	for _, x := range all[1:] {
		group.Go(func() error { send(x); return nil })
	}
	send(all[0])
	_ = group.Wait()
}

// end takes the result of the last copies of a request. An earlier one may have left a doubt.
func (x *exchange) end(resp *wire.Response, doubt bool, err error) {
	if x.doubt && !doubt && x.req.Commit != nil && api.HasCode(err, api.Code_UNAVAILABLE) {
		err = api.Errorf(api.Code_OUTCOME_UNKNOWN, "the transaction may or may not have committed: %v", err)
	}
	x.resp, x.doubt, x.err = resp, x.doubt || doubt, err
}
