package coordinate

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// attempt is one try at a transaction.
type attempt struct {
	*transaction
	cutting
	id *wire.Attempt

	// undecided is set while the anchor's commit may have been sent and its fate is not known.
	undecided bool
	committed hlc.Timestamp
}

// run returns the response for the client, or nil if another attempt should be made.
func (a *attempt) run(ctx context.Context) *wire.Response {
	parts, err := cut(a.commit.Id.Anchor, a.commit.Txn, func(key []byte) (*wire.Descriptor, error) {
		route, err := a.router.Locate(ctx, key, false)
		return route.GetRange(), err
	})
	if err != nil {
		return wire.Failure(err)
	}
	a.cutting = parts
	prepares := make([]*exchange, len(a.others))
	for i, p := range a.others {
		p.req, prepares[i] = &wire.Request{Key: p.key, Prepare: &wire.Prepare{Id: a.commit.Id, Attempt: a.id, Txn: p.txn}}, &p.exchange
	}
	a.sendAll(ctx, prepares...)
	var failure error
	prepared := true
	for _, p := range a.others {
		prepared = prepared && p.succeeded()
		a.noteHot(p.resp)
		// A failed condition can become a lasting outcome, so any other failure comes first.
		if p.err != nil && (failure == nil || api.HasCode(failure, api.Code_CONDITION_FAILED)) {
			failure = p.err
		}
	}
	switch {
	case prepared:
		return a.decide(ctx)
	case failure == nil:
		return nil
	case api.HasCode(failure, api.Code_UNAVAILABLE):
		return wire.Failure(failure)
	default:
		return a.report(ctx, failure)
	}
}

func (p *part) succeeded() bool { return p.err == nil && !p.resp.Yielded && !p.resp.CrossesRanges }

// decide commits the anchor's part.
func (a *attempt) decide(ctx context.Context) *wire.Response {
	p := a.anchor
	commit := &wire.Commit{Id: a.commit.Id, Txn: p.txn, Digest: a.commit.Digest, Began: a.commit.Began, Attempt: a.id}
	for _, other := range a.others {
		commit.MinTimestamp = max(commit.MinTimestamp, other.resp.Timestamp)
		commit.Parts = append(commit.Parts, other.key)
	}
	if commit.Id.Born == 0 {
		// Such an anchor has none of the transaction's keys, so all rows are known by now.
		p.resp = &wire.Response{}
		var err error
		if commit.Results, err = a.merge(); err != nil {
			return wire.Failure(err)
		}
		if err := txn.CheckResults(commit.Results); err != nil {
			return a.report(ctx, err)
		}
	}
	p.exchange = a.send(ctx, &wire.Request{Commit: commit})
	if a.noteHot(p.resp); p.succeeded() {
		return a.succeed(p.resp)
	}
	if a.undecided = p.doubt; a.undecided {
		if err := a.settle(ctx); err != nil {
			return wire.Failure(api.Errorf(api.Code_OUTCOME_UNKNOWN, "the transaction may or may not have committed: %v", err))
		}
	}
	switch {
	case a.committed != 0:
		return &wire.Response{Timestamp: a.committed, Rows: commit.Results, Repeated: true}
	case p.err == nil:
		return nil
	case api.HasCode(p.err, api.Code_ABORTED):
		return a.report(ctx, p.err)
	default:
		return wire.Failure(p.err)
	}
}

func (a *attempt) succeed(decision *wire.Response) *wire.Response {
	if decision.Repeated {
		a.undecided = true // it may be another attempt that committed
		return &wire.Response{Timestamp: decision.Timestamp, Rows: decision.Rows, Repeated: true}
	}
	a.committed = decision.Timestamp
	rows, err := a.merge()
	return &wire.Response{Timestamp: a.committed, Rows: rows, Repeated: err != nil}
}

// settle learns whether this attempt committed, and bars it if not.
func (a *attempt) settle(ctx context.Context) error {
	probeInDoubt.Hit()
	x := a.send(ctx, &wire.Request{Settle: &wire.Settle{Id: a.commit.Id, Attempt: a.id, Bar: true}})
	if x.err == nil {
		a.committed = x.resp.Timestamp
	} else if !api.HasCode(x.err, api.Code_ABORTED) {
		return x.err
	}
	a.undecided = false
	return nil
}

// resolve ends the parts that may be prepared. Those that it cannot end are settled by their holders.
func (a *attempt) resolve(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, resolveTimeout)
	defer cancel()
	if a.undecided && a.settle(ctx) != nil {
		return
	}
	resolve := &wire.Resolve{Attempt: a.id.Nonce, Timestamp: a.committed}
	resolves := make([]*exchange, 0, len(a.others))
	for _, p := range a.others {
		if p.doubt || p.succeeded() {
			p.exchange = exchange{req: &wire.Request{Key: p.key, Resolve: resolve}}
			resolves = append(resolves, &p.exchange)
		}
	}
	a.sendAll(ctx, resolves...)
	if a.committed != 0 && !slices.ContainsFunc(resolves, func(x *exchange) bool { return x.err != nil }) {
		a.finish(a.id)
	}
}

// finish tells the anchor's holder, if that is still here, that the attempt has failed or is wholly resolved.
func (a *attempt) finish(resolved *wire.Attempt) {
	a.store.Submit(&wire.Request{Key: a.commit.Id.Anchor, Finish: &wire.Finish{Id: a.commit.Id, Resolved: resolved}}, func(*wire.Response) {})
}
