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

// exchange is a request and how it ended. With doubt, a copy went unanswered, and may take effect.
type exchange struct {
	req   *wire.Request
	resp  *wire.Response
	doubt bool
	err   error
}

// sendAll sends requests in parallel, and waits for their ends.
func (t *transaction) sendAll(ctx context.Context, all ...*exchange) {
	for _, x := range all {
		x.req.Urgent = t.urgent
	}
	if len(all) <= fewRequests {
		all = t.tryAll(ctx, all)
	}
	if len(all) == 0 {
		return
	}
	send := func(x *exchange) {
		doubt := x.doubt
		x.resp, x.doubt, x.err = t.router.Send(ctx, x.req)
		if doubt && !x.doubt && x.req.Commit != nil && api.HasCode(x.err, api.Code_UNAVAILABLE) {
			x.err = api.Errorf(api.Code_OUTCOME_UNKNOWN, "the transaction may or may not have committed: %v", x.err)
		}
		x.doubt = x.doubt || doubt
	}
	var group errgroup.Group
	group.SetLimit(maxParallel)
	for _, x := range all[1:] {
		group.Go(func() error { send(x); return nil })
	}
	send(all[0])
	_ = group.Wait()
}

// tryAll returns the exchanges that one try did not end.
func (t *transaction) tryAll(ctx context.Context, all []*exchange) (left []*exchange) {
	room, tries := make([]route.Try, len(all)), make([]*route.Try, len(all))
	for i, x := range all {
		room[i].Request, tries[i] = x.req, &room[i]
	}
	t.router.TryAll(ctx, tries, t.store.Submit)
	for i, x := range all {
		if x.resp, x.doubt = room[i].Response, room[i].Doubt; x.resp == nil {
			left = append(left, x)
		} else {
			x.err = x.resp.Err()
		}
	}
	return left
}

// send sends a request to the anchor's range.
func (t *transaction) send(ctx context.Context, req *wire.Request) exchange {
	req.Key = t.commit.Id.Anchor
	x := exchange{req: req}
	t.sendAll(ctx, &x)
	return x
}
