package route

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/probe"
)

var probeSettled = probe.New("commit_settled_after_doubt")

// Commit applies a transaction at most once, however often it has to be sent (P4). Any error but
// OUTCOME_UNKNOWN means that this call applied nothing and never will. If the answer that counted was
// lost, the response is marked as repeated and has no rows.
func (r *Router) Commit(ctx context.Context, commit *wire.Commit) (*wire.Response, error) {
	return r.SendCommit(ctx, commit, false)
}

// SendCommit is Commit for a transaction that is urgent if others queue for its locks.
func (r *Router) SendCommit(ctx context.Context, commit *wire.Commit, urgent bool) (*wire.Response, error) {
	if commit.Id == nil {
		return nil, api.Errorf(api.Code_INVALID, "the commit has no transaction ID")
	}
	req := &wire.Request{Key: commit.Id.Anchor, Commit: commit, Urgent: urgent}
	resp, doubt, err := r.Send(ctx, req)
	switch {
	case err == nil || !doubt || api.HasCode(err, api.Code_OUTCOME_UNKNOWN):
		return resp, err
	case commit.Id.Born == 0:
		return r.insist(ctx, req, resp, err)
	default:
		return r.bar(ctx, commit.Id, resp, err)
	}
}

// bar makes a refusal final, since an earlier copy of the commit could still succeed.
func (r *Router) bar(ctx context.Context, id *wire.TxnID, refused *wire.Response, refusal error) (*wire.Response, error) {
	probeSettled.Hit()
	resp, err := r.Do(ctx, &wire.Request{Key: id.Anchor, Settle: &wire.Settle{Id: id, Bar: true}})
	switch {
	case err == nil:
		return &wire.Response{Timestamp: resp.Timestamp, Repeated: true}, nil
	case api.HasCode(err, api.Code_ABORTED), api.HasCode(err, api.Code_CONDITION_FAILED):
		return refused, refusal
	default:
		return nil, outcomeUnknown(err)
	}
}

// insist stands in for bar with a caller's own ID, which must stay usable. It sends the commit until
// the answer is one that every other copy would get too.
func (r *Router) insist(ctx context.Context, req *wire.Request, resp *wire.Response, err error) (*wire.Response, error) {
	for failures := 1; err != nil; failures++ {
		switch api.AsError(err).Code {
		case api.Code_CONDITION_FAILED, api.Code_CONFLICT, api.Code_ID_REUSED, api.Code_ABORTED:
			return resp, err
		}
		if r.ended(ctx) != nil || !Backoff(ctx, failures) {
			return nil, outcomeUnknown(err)
		}
		resp, err = r.Do(ctx, req)
	}
	return resp, nil
}

func outcomeUnknown(cause error) error {
	if api.HasCode(cause, api.Code_OUTCOME_UNKNOWN) {
		return cause
	}
	return api.Errorf(api.Code_OUTCOME_UNKNOWN, "the transaction may or may not have committed: %v", cause)
}
