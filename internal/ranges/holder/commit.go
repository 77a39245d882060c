package holder

import (
	"bytes"
	"errors"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

var (
	commitRepeated = probe.New("commit_repeated")
	voteRanOut     = probe.New("early_vote_ran_out")
	commitBarred   = probe.New("commit_met_bar")
)

var (
	errBarred       = api.Errorf(api.Code_ABORTED, "the transaction was given up before it committed")
	errTooOld       = api.Errorf(api.Code_TOO_OLD, "the transaction is too old for its outcome to be known")
	errNotCommitted = api.Errorf(api.Code_NOT_FOUND, "the transaction has not committed")
	errElsewhere    = api.Errorf(api.Code_CONDITION_FAILED, "a condition of the transaction is not met")
)

// decide ends a transaction, in one log entry that also stores its outcome (X4).
func (h *committer) decide(c *Call, plan *txn.Plan) verdict {
	req := c.Request.Commit
	var e evaluation
	var unseen bool
	asker := askerOf(req.Id, req.SharedAnchor, req.Txn.GetAuthor(), req.Digest, req.IdsApart)
	if v := h.admitted(c, func(_ *Call, now hlc.Timestamp) (v verdict) {
		if in := h.deciding(req.Id, asker); in != nil {
			return await(in.Gone())
		}
		if h.awaitsOwnID(c, req.Id) {
			return waitFor(soon)
		}
		if v = h.adopt(req.MinTimestamp); v.stops() {
			return v
		}
		unseen = h.births.Unseen(req.Id) && req.Id.Born >= h.env.Horizon.Load() && (req.Attempt == nil || req.Attempt.Born >= h.state.Horizon)
		e, v = h.lineUp(c, plan, now)
		return v
	}); v.stops() {
		return v
	}
	earlier, err := h.earlierAnswer(&e, req, asker, unseen)
	if err != nil {
		return waitFor(again)
	}
	if earlier != nil {
		return h.leave(c, e, func(_ *Call, now hlc.Timestamp) verdict {
			h.dequeue(req.Id, false)
			if v := h.refer(asker, now); v.stops() {
				return v
			}
			if v := h.awaitOrder(c, req.Id, earlier.Timestamp); v.stops() {
				return v
			}
			return respond(earlier)
		})
	}
	results, err := h.run(&e)
	if errors.Is(err, mvcc.ErrWouldWait) {
		return waitFor(again)
	}
	if req.ConditionFailed && e.stopped == nil {
		err = errElsewhere
	}
	return h.leave(c, e, func(c *Call, now hlc.Timestamp) verdict {
		if e.trial != nil && (err == nil || len(e.expected) > 0 && !api.HasCode(err, api.Code_CONFLICT)) {
			return h.enqueue(c, e.trial, e.plan, err != nil)
		}
		ts := max(h.highWater.Next(now), req.MinTimestamp)
		if req.Slotted {
			ts = txn.InSlot(req.Id.Anchor, ts)
			if !h.covered(h.env.Mono(), ts) {
				return waitFor(soon)
			}
		}
		if req.MaxTimestamp != 0 && ts > req.MaxTimestamp {
			voteRanOut.Hit()
			return respond(&wire.Response{Yielded: true})
		}
		if h.outdates(req.Attempt) {
			return respond(&wire.Response{Yielded: true})
		}
		if c.everywhere = h.everywhere(req, plan); err == nil {
			c.counters = h.roomy(c, plan, ts)
		}
		if !h.dequeue(req.Id, err == nil) && err == nil {
			h.txns.Queue.Overtake(plan.Writes)
		}
		outcome := &command.Outcome{Timestamp: ts, Digest: req.Digest}
		switch {
		case err == nil:
			if req.Id.Born == 0 {
				outcome.Results = req.Results
			} else if len(req.Digest) > 0 && h.env.ShortHistory != nil && h.env.ShortHistory() {
				outcome.Outline = req.Outline(results)
			}
			cmd := &command.Command{Timestamp: ts, Writes: plan.Writes, Author: req.Txn.Author, Records: []*command.Record{command.OutcomeRecord(req.Id).With(outcome)}}
			if req.Attempt != nil {
				cmd.Records = append(cmd.Records, command.AttemptRecord(req.Id, req.Attempt).With(&command.Outcome{Timestamp: ts, Parts: req.Parts}))
			}
			// Those who queue for its keys are likely to read as it did, and so to wait until it is durable.
			defer h.hurryFor(c.Request.Urgent && (plan.EarlyKey() == nil || req.Attempt != nil))
			return h.store(c, req.Id, cmd, results, nil)
		case req.Id.Born == 0 && api.HasCode(err, api.Code_CONDITION_FAILED):
			// A caller's own ID keeps its first outcome, even this one.
			outcome.Refusal = api.AsError(err)
			return h.storeRefusal(c, req, outcome)
		default:
			return h.report(c, e, err)
		}
	})
}

// store proposes a command that holds an outcome of a transaction, or of one attempt of it. The call gets
// the refusal, if there is one, and otherwise the timestamp and results.
func (h *committer) store(c *Call, id *wire.TxnID, cmd *command.Command, results []*wire.Row, refusal error) verdict {
	if err := outcomeToRow(id, cmd); err != nil {
		return refuse(err)
	}
	if err := cmd.CheckLimits(); err != nil {
		return refuse(err)
	}
	cmd.Fresh, cmd.Born = true, id.Born
	h.births.Add(id)
	both := &struct {
		proposal
		in txn.Intent
	}{proposal{call: c, timestamp: cmd.Timestamp, rows: results}, txn.Intent{Timestamp: cmd.Timestamp, Writes: cmd.Writes, Decides: id, Everywhere: c.everywhere, Counters: c.counters}}
	if both.intent = &both.in; refusal != nil {
		both.response = wire.Failure(refusal)
	}
	h.txns.Intents.Add(both.intent)
	return h.proposeAs(&both.proposal, cmd)
}

func (h *committer) storeRefusal(c *Call, req *wire.Commit, outcome *command.Outcome) verdict {
	cmd := &command.Command{Timestamp: outcome.Timestamp, Author: req.Txn.Author, Records: []*command.Record{command.OutcomeRecord(req.Id).With(outcome)}}
	return h.store(c, req.Id, cmd, nil, outcome.Refusal)
}

// earlierAnswer returns the response to a commit that must not be evaluated, or nil. If the transaction
// is unseen, nothing is stored about it or its attempts, and the disk need not be asked. It fails only if a
// brief try cannot tell.
func (h *committer) earlierAnswer(e *evaluation, req *wire.Commit, asker *asker, unseen bool) (*wire.Response, error) {
	if unseen {
		return nil, nil
	}
	stored := outcomes{h.core, e.state, asker, e.brief}
	outcome, err := stored.ofCall(req.Id, req.Began)
	if outcome == nil && err == nil && req.Attempt != nil {
		outcome, err = stored.ofAttempt(req.Id, req.Attempt)
	}
	if errors.Is(err, mvcc.ErrWouldWait) {
		return nil, err
	}
	return answerTo(req, outcome, err), nil
}

func answerTo(req *wire.Commit, outcome *command.Outcome, err error) *wire.Response {
	switch {
	case err != nil:
		return wire.Failure(err)
	case outcome == nil:
		return nil
	case len(outcome.Digest) > 0 && !bytes.Equal(outcome.Digest, req.Digest):
		return wire.Failure(api.Errorf(api.Code_ID_REUSED, "this ID was already used for a transaction with other content"))
	case outcome.Refusal != nil:
		commitBarred.Hit()
		return &wire.Response{Error: outcome.Refusal}
	case req.Id.Born != 0: // Its rows may need more room than it has, so its client asks for them.
		commitRepeated.Hit()
		return &wire.Response{Timestamp: outcome.Timestamp, Repeated: true}
	default:
		commitRepeated.Hit()
		return &wire.Response{Timestamp: outcome.Timestamp, Rows: outcome.Results, Repeated: true}
	}
}

// settle reports an outcome, after making one if asked to (X2).
func (h *committer) settle(c *Call) Wait {
	h.evaluating.Lock()
	v := h.findOrBar(c)
	h.evaluating.Unlock()
	return c.conclude(v)
}

func (h *committer) findOrBar(c *Call) verdict {
	req := c.Request.Settle
	asker := askerOf(req.Id, req.SharedAnchor, req.Author, req.Digest, req.IdsApart)
	var r reading
	var follows bool
	if v := h.admitted(c, func(c *Call, _ hlc.Timestamp) verdict {
		if in := h.deciding(req.Id, asker); in != nil {
			return await(in.Gone())
		}
		if req.Attempt == nil && h.awaitsOwnID(c, req.Id) {
			return waitFor(soon)
		}
		r, follows = h.begin(c.Request, 0), h.standby != nil
		return verdict{}
	}); v.stops() {
		return v
	}
	orphan := req.BarOrphan && req.Attempt != nil && req.Attempt.Born < h.since
	record := command.OutcomeRecord(req.Id)
	stored := outcomes{core: h.core, state: r.state, asker: asker}
	outcome, err := stored.ofCall(req.Id, req.Began)
	if req.Began != 0 {
		record = command.CallRecord(req.Id, req.Began)
	}
	if follows { // The ID's outcome is the primary's, and a promotion may take it back.
		outcome, err = stored.read(record)
	}
	if req.Attempt != nil {
		record = command.AttemptRecord(req.Id, req.Attempt)
		outcome, err = stored.ofAttempt(req.Id, req.Attempt)
	}
	return h.admitted(c, func(c *Call, now hlc.Timestamp) verdict {
		if h.version.Load() != r.version {
			return waitFor(again)
		}
		if v := h.refer(asker, now); v.stops() {
			return v
		}
		switch {
		case err != nil:
			return refuse(h.withKnown(err, req.Id, now))
		case outcome == nil && !req.Bar && !orphan:
			return refuse(h.withKnown(errNotCommitted, req.Id, now))
		case outcome == nil:
			h.dequeue(req.Id, false) // No early read may see its writes from now on (X8).
			bar := record.With(&command.Outcome{Timestamp: h.highWater.Next(now), Refusal: errBarred})
			cmd := &command.Command{Timestamp: h.highWater.Next(now), Records: []*command.Record{bar}}
			return h.store(c, req.Id, cmd, nil, h.withKnown(errBarred, req.Id, now))
		case outcome.Refusal != nil:
			return refuse(h.withKnown(outcome.Refusal, req.Id, now))
		}
		if v := h.awaitOrder(c, req.Id, outcome.Timestamp); v.stops() && req.Attempt == nil {
			return v
		}
		resp := &wire.Response{Timestamp: outcome.Timestamp}
		if len(req.Digest) > 0 && req.Id.Born != 0 && bytes.Equal(req.Digest, outcome.Digest) {
			resp.Block = outcome.Outline
		}
		return respond(resp)
	})
}
