package route

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/run"
)

var probeSettled = probe.New("commit_settled_after_doubt")

// answerTime is how long before a caller's deadline a node must answer, for the caller to hear it.
const answerTime = 50 * time.Millisecond

// Commit applies a transaction at most once, however often it has to be sent (P4). Any error but
// OUTCOME_UNKNOWN means that this call applied nothing and never will. If the answer that counted was
// lost, the response is marked as repeated and has no rows.
func (r *Router) Commit(ctx context.Context, commit *wire.Commit) (*wire.Response, error) {
	return r.SendCommit(ctx, commit, 0, false)
}

// SendCommit is Commit for a transaction that has read in a run, unless that is zero, and is urgent if others queue for its locks.
func (r *Router) SendCommit(ctx context.Context, commit *wire.Commit, readIn run.ID, urgent bool) (*wire.Response, error) {
	if commit.Id == nil {
		return nil, api.Errorf(api.Code_INVALID, "the commit has no transaction ID")
	}
	if commit.Id.Born == 0 {
		commit.Began = r.Time()
	}
	m := BorrowMessages()
	defer m.Release()
	req := &m.Request
	req.Key, req.Commit, req.Run, req.Urgent = commit.Id.Anchor, commit, uint64(readIn), urgent
	resp, doubt, err := r.Send(ctx, req)
	switch deadline, ends := ctx.Deadline(); {
	case !doubt && resp.GetTooLate() && ends && r.node == nil:
		// Only its deadline fails a transaction that has begun (P10).
		<-ctx.Done()
		return resp, err
	case !doubt && resp.GetTooLate() && ends:
		pace.Sleep(ctx, time.Until(deadline)-answerTime)
		return resp, err
	case err == nil || !doubt || api.HasCode(err, api.Code_OUTCOME_UNKNOWN):
		return resp, err
	case commit.Id.Born != 0:
		return r.bar(ctx, commit.Id, resp, err)
	case isOutcome(err):
		return resp, err
	default:
		return r.barCall(ctx, req, resp, err)
	}
}

// bar makes a refusal final, since an earlier copy of the commit could still succeed.
func (r *Router) bar(ctx context.Context, id *wire.TxnID, refused *wire.Response, refusal error) (*wire.Response, error) {
	probeSettled.Hit()
	resp, err := r.Do(ctx, &wire.Request{Key: id.Anchor, Settle: &wire.Settle{Id: id, Bar: true, SentHere: true}})
	switch {
	case err == nil:
		return &wire.Response{Timestamp: resp.Timestamp, Repeated: true}, nil
	case api.HasCode(err, api.Code_ABORTED), api.HasCode(err, api.Code_CONDITION_FAILED):
		return refused, refusal
	default:
		return nil, Ended(ctx, outcomeUnknown(err))
	}
}

// barCall is bar for a caller's own ID, which must stay usable, so only this call's copies are barred.
func (r *Router) barCall(ctx context.Context, req *wire.Request, refused *wire.Response, refusal error) (*wire.Response, error) {
	probeSettled.Hit()
	bar := req.Commit.Inquiry()
	bar.Bar, bar.SentHere = true, true
	_, err := r.Do(ctx, &wire.Request{Key: req.Key, Settle: bar})
	if api.HasCode(err, api.Code_ABORTED) {
		return refused, refusal
	}
	if err == nil || api.HasCode(err, api.Code_CONDITION_FAILED) {
		// The ID has an outcome, but only a commit can tell whether it is for the same content.
		var resp *wire.Response
		req.Run = 0
		if resp, err = r.Do(ctx, req); err == nil || isOutcome(err) {
			return resp, err
		}
	}
	return nil, Ended(ctx, outcomeUnknown(err))
}

// isOutcome reports whether every copy of a commit under a caller's own ID gets the same refusal.
func isOutcome(err error) bool {
	switch api.AsError(err).Code {
	case api.Code_CONDITION_FAILED, api.Code_ID_REUSED, api.Code_ABORTED:
		return true
	}
	return false
}

func outcomeUnknown(cause error) error {
	if api.HasCode(cause, api.Code_OUTCOME_UNKNOWN) {
		return cause
	}
	return api.Errorf(api.Code_OUTCOME_UNKNOWN, "the transaction may or may not have committed: %v", cause)
}
