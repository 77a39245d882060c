package holder

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

var (
	passedImport = probe.New("request_passed_promised_import")
	metImport    = probe.New("request_waited_for_import")
)

// planAwaits is awaits for a transaction, which reads and writes at a timestamp that is yet to be chosen.
func (h *committer) planAwaits(c *Call, plan *txn.Plan) bool {
	return h.promised &&
		slices.ContainsFunc(touched(plan), func(s span.Span) bool { return h.awaits(c, s.Start, s.End, hlc.Max) })
}

func touched(plan *txn.Plan) []span.Span {
	spans := make([]span.Span, 0, len(plan.Reads)+len(plan.Writes))
	for _, read := range plan.Reads {
		spans = append(spans, read.Span())
	}
	for _, w := range plan.Writes {
		spans = append(spans, span.Key(w.Key))
	}
	return spans
}

func (h *core) enterPhase(id uint64, phase command.Import_Phase, ts hlc.Timestamp) verdict {
	return h.change(&command.Command{Timestamp: ts, State: h.state.WithImport(id, func(imp *command.Import) { imp.Enter(phase, ts) })})
}

// pass lets a call that stopped for a promised import go on, if it touches none of the import's rows.
// Which keys have rows is final before an import is promised, so the answer holds as long as the state does.
func (h *importer) pass(c *Call, wait Wait, serve func(*Call) Wait) Wait {
	state := c.awaiting
	if c.awaiting = nil; c.Brief {
		return again
	}
	met, err := h.meetsRow(c.Request, state)
	switch {
	case err != nil:
		return c.fail(err)
	case met == nil:
		passedImport.Hit()
		c.beside = state
		return serve(c)
	}
	metImport.Hit()
	select {
	case h.env.AwaitedImports <- met.Id:
	default:
	}
	// An attempt may have parts elsewhere, for which the import waits in turn.
	if c.Request.Prepare != nil || c.Request.Commit.GetAttempt() != nil {
		return c.answer(&wire.Response{Yielded: true})
	}
	// Such attempts may also be behind it in the commit queue (X12).
	if commit := c.Request.Commit; commit != nil {
		h.mu.Lock()
		defer h.mu.Unlock()
		h.dequeue(commit.Id, false)
	}
	return wait
}

// meetsRow returns a promised import that has one of the request's keys, or nil.
func (h *importer) meetsRow(req *wire.Request, state *command.State) (*command.Import, error) {
	spans := []span.Span{req.Span()}
	if req.Commit != nil || req.Prepare != nil {
		plan, err := txn.NewPlan(cmp.Or(req.Commit.GetTxn(), req.Prepare.GetTxn()))
		if err != nil {
			return nil, err
		}
		if spans = touched(plan); req.Commit != nil && isOwn(req.Commit.Id) {
			spans = append(spans, req.Span())
		}
	}
	for _, imp := range state.Imports {
		if !imp.Promised() {
			continue
		}
		for _, covered := range imp.Covered() {
			for _, s := range spans {
				if meets, err := h.env.Engine.MayHaveRow(s.Intersect(covered), undecided(imp), h.env.PageScanned); meets || err != nil {
					return imp, err
				}
			}
		}
	}
	return nil, nil
}
