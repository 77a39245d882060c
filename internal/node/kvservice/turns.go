package kvservice

import (
	"bytes"
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/account"
)

// A large transaction from another node cannot wait for the budget, which may all be held by work that waits for that
// node (A2). It waits for a turn instead, undecoded and without holding up its stream. Each stage of a transaction has its
// own turns, and waits only for later stages, so no nodes wait for each other in a circle.

const (
	// The requests that wait may take this part of the budget's bytes.
	waitingShare = 4
	// bytesPerRow weighs a transaction of few, large rows.
	bytesPerRow = 128
	// The results of each stage's transactions may have this part of the budget's bytes, before they are copied.
	resultsShare = 8
	// Only a caller that is still there sends its transaction again after this wait, so the queue holds few that nobody wants.
	resultsPatience = 2 * time.Second
)

var errNoTurn = api.Errorf(api.Code_OVERLOADED, "the node has no room for another large transaction now")

type turns struct {
	waiting *semaphore.Weighted
	stages  [wire.Stages]*semaphore.Weighted
	results [wire.Stages]*semaphore.Weighted

	forwardedReads pace.Places
}

func (t *turns) init(budget *admission.Controller) {
	t.waiting = semaphore.NewWeighted(budget.Limit().Bytes / waitingShare)
	t.forwardedReads = pace.NewPlaces(max(int(budget.Limit().Bytes/placeBytes), 1), placeTime)
	for stage := range t.stages {
		t.stages[stage] = semaphore.NewWeighted(budget.Limit().Rows)
		t.results[stage] = semaphore.NewWeighted(budget.Limit().Bytes / resultsShare)
	}
}

// setAside takes a request out of a node's frame, if it is a large transaction.
func (st *stream) setAside(encoded []byte, forwarded bool) bool {
	if len(encoded) <= smallBytes {
		return false
	}
	txn, ok := wire.PeekTxn(encoded, forwarded)
	if !ok {
		return false
	}
	s := st.server
	st.out.owed.Add(1)
	held := share{bytes: min(int64(len(encoded)), s.admission.Limit().Bytes/waitingShare)}
	if !s.turns.waiting.TryAcquire(held.bytes) {
		st.respond(txn.ID, share{}, wire.Failure(errNoTurn))
		return true
	}
	s.admission.Charge(admission.Finishing, held.finishingCost())
	encoded = bytes.Clone(encoded)
	if !s.tasks.Go(func(context.Context) { st.serveInTurn(encoded, txn, held) }) {
		held.release(s.admission)
	}
	return true
}

func (st *stream) serveInTurn(encoded []byte, txn wire.PeekedTxn, waiting share) {
	s := st.server
	ctx, cancel := st.patienceOf(txn.TimeoutMs)
	defer cancel()
	stage, weight := s.turns.stages[txn.Stage], s.admission.RowsCost(max(txn.Rows, len(encoded)/bytesPerRow)).Rows
	err := stage.Acquire(ctx, weight)
	s.turns.waiting.Release(waiting.bytes)
	if err != nil {
		st.respond(txn.ID, waiting, wire.Failure(errNoTurn))
		return
	}
	s.admission.AwaitCollector(admission.Cost{Rows: weight})
	req := new(wire.Request)
	if err = req.UnmarshalVT(encoded); err == nil {
		err = st.check(req)
	}
	held := st.shareOf(req)
	s.admission.Charge(admission.Finishing, held.finishingCost())
	waiting.release(s.admission)
	done := func(resp *wire.Response) {
		stage.Release(weight)
		st.respond(txn.ID, held, resp)
	}
	switch {
	case err != nil:
		done(wire.Failure(err))
	case txn.Stage == wire.Forwarded:
		done(s.router.Relay(ctx, req))
	default:
		s.Submit(req, done)
	}
}

// setAsideForResults has a transaction wait for a turn if its results may be large, however small it is itself. The
// node that it came through has room for its answer, but many nodes may send one, and each forgets a caller that leaves.
func (s *Server) setAsideForResults(req *wire.Request, waited time.Duration, done func(*wire.Response)) bool {
	txn, stage := req.Commit.GetTxn(), wire.Whole
	if txn == nil || req.Commit.Attempt != nil {
		txn, stage = req.Prepare.GetTxn(), wire.Part
	}
	if txn.GetRoom() <= account.SmallAnswer {
		return false
	}
	turns, weight, arrived := s.turns.results[stage], min(int64(txn.Room), s.admission.Limit().Bytes/resultsShare), s.mono()
	if !s.tasks.Go(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, resultsPatience)
		defer cancel()
		if turns.Acquire(ctx, weight) != nil {
			done(wire.Failure(errNoTurn))
			return
		}
		s.dispatch(req, waited+s.mono()-arrived, s.store.Submit, func(resp *wire.Response) {
			turns.Release(weight)
			done(resp)
		})
	}) {
		done(wire.Failure(errNotServing))
	}
	return true
}
