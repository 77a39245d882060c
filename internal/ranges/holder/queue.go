package holder

import (
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

var (
	queuedBehind = probe.New("commit_waited_behind_another")
	chainBroken  = probe.New("queued_commit_failed")
)

// errAbandoned says nothing of the transaction's other copies.
var errAbandoned = api.Errorf(api.Code_UNAVAILABLE, "the transaction's caller has gone away")

// identifyCommit gives a transaction that came without a claim a standing in the queues, by when it began.
func (h *committer) identifyCommit(c *Call, id *wire.TxnID, attempt *wire.Attempt, t *wire.Txn, since hlc.Timestamp) {
	claim := t.Claim
	if claim == nil && c.party.ID == 0 {
		claim = &wire.Claim{Since: since}
	}
	h.identify(c, cmp.Or(attempt.GetOwner(), txn.OwnerOf(id, t)), claim)
}

// lineUp begins a commit's evaluation, once those that came first for its keys are out of the way. If there
// are any, or if it crosses ranges, the evaluation is only a trial, after which it joins the queue. So a doomed
// transaction fails before anything is replicated.
func (h *committer) lineUp(c *Call, whole *txn.Plan, now hlc.Timestamp) (e evaluation, v verdict) {
	req, bounds, mono := c.Request.Commit, h.bounds, h.env.Mono()
	h.identifyCommit(c, req.Id, req.Attempt, whole.Txn, cmp.Or(req.Since, req.Id.Born, req.Began))
	if req.Attempt != nil {
		h.txns.EndBookings(c.party.ID)
	}
	queued := h.txns.Queue.Find(req.Id)
	// Only a part can add beside other parts, so this one needs a coordinator too (X13).
	crosses := !whole.Within(bounds) || req.Attempt == nil && queued == nil && h.txns.Intents.Shared(whole)
	if crosses && queued != nil && !queued.Crosses { // That place is of a copy which lacked this one's entries.
		h.dequeue(req.Id, false)
		queued = nil
	}
	if crosses && (req.Attempt != nil || req.Id.Born == 0) {
		return e, h.crossesRanges()
	}
	// An early read has had its turn at the lock, and later runs build on its commit.
	awaitsTurn := crosses && (queued == nil || !queued.Preparing) && whole.EarlyKey() == nil
	if (awaitsTurn || crosses && queued == nil) && !c.party.Claim.GetKeep() && h.txns.Departed.Has(req.Ticket(), mono) {
		h.dequeue(req.Id, false)
		h.txns.Release(&c.party, whole, mono)
		return e, refuse(errAbandoned)
	}
	if awaitsTurn && h.passesOver(c, whole, queued, now) {
		h.dequeue(req.Id, false)
		h.txns.Release(&c.party, whole, mono)
		return e, respond(&wire.Response{Error: txn.ErrPassedOver, TooLate: true})
	}
	if queued != nil {
		if v = h.awaitPlace(c, queued, mono); v.stops() {
			return e, v
		}
		// One in a single range that must yield just leaves the queue, and then waits as if it had never been there.
		if e, v = h.enter(c, whole, &wire.Attempt{Priority: queued.Since, Owner: c.party.ID, Nonce: cmp.Or(req.Attempt.GetNonce(), c.party.ID)}, nil, now); req.Attempt != nil || !v.response.GetYielded() {
			return e, v
		}
		h.dequeue(req.Id, false)
	}
	if req.Attempt != nil {
		if yields, _ := h.txns.GivesWay(&c.party, whole, false, mono); yields {
			return e, yield()
		}
		return h.enter(c, whole, req.Attempt, nil, now)
	}
	plan, blind := whole, false
	if crosses {
		if slices.ContainsFunc(whole.Txn.Writes, (*wire.Write).MayShare) {
			whole.Share()
		}
		plan, blind = whole.Clip(h.state.Range.Span())
	} else if len(whole.Writes) == 1 && len(whole.Reads) == 0 {
		c.party.LoneWrite, c.party.Waited = true, ageOf(c.party.Claim, now)
	}
	if turn := h.txns.AwaitLocks(&c.party, plan, mono); turn != nil {
		return e, await(turn)
	}
	e, v = h.enter(c, plan, nil, h.contested(c, req.Id, plan), now)
	if c.counters = h.txns.Inherited(whole); v.stops() || !crosses && h.txns.Queue.Empty() {
		return e, v
	}
	if places, behind := h.txns.Places(&c.party, plan, mono); behind || crosses {
		e.trial = &txn.Queued{ID: req.Id, Since: min(c.party.Claim.Since, now), Keys: places, Writes: plan.Writes,
			Spoilable: plan.Txn.MayConflict(), Crosses: crosses, Blind: blind, Origin: h.txns.Queue.OriginOf(req.Id, whole)}
		if crosses {
			e.trial.Parts, e.trial.Adds = whole.Footprint(bounds), whole.Shareable()
		}
		e.trial.Inherit(c.counters)
		e.source = h.unknownSource(plan, true)
		e.expected, e.trial.Unproven = h.txns.Expected(plan, mono), !h.txns.Queue.Proves(e.trial, whole, plan, mono)
	}
	return e, v
}

// passesOver goes by the transaction's age, since the call may have been sent back and forth.
func (h *committer) passesOver(c *Call, plan *txn.Plan, place *txn.Queued, now hlc.Timestamp) bool {
	mono := h.env.Mono()
	return h.txns.PassesOver(&c.party, plan, place, max(ageOf(c.party.Claim, now), mono-c.Began), mono)
}

// contested returns a key on which a transaction is better off failing now, or nil. That is a guess, and another
// copy of the transaction might still commit. The router bars the copies of a generated ID before it reports
// a conflict, but a caller that repeats its own ID takes one as proof that none can commit (X4).
func (h *committer) contested(c *Call, id *wire.TxnID, plan *txn.Plan) []byte {
	if id.Born == 0 {
		return nil
	}
	return h.txns.Contested(&c.party, plan, h.env.Mono())
}

// staleRead is what a part under a caller's own ID has in place of that guess: a key that it read, and that has a newer
// stored version, or nil. Otherwise it would wait for a lock or a part only to learn that it has lost.
func (h *committer) staleRead(c *Call, plan *txn.Plan) []byte {
	if c.Request.Prepare.Id.Born != 0 || len(plan.Txn.Reads) == 0 || !plan.Txn.Small() {
		return nil
	}
	h.mu.Lock()
	state, mayWait := h.state, plan.Within(h.bounds) && (!h.txns.Locks.Empty() || h.txns.Intents.Blocker(plan) != nil)
	h.mu.Unlock()
	for _, read := range plan.Txn.Reads {
		if mayWait && api.HasCode(h.unchanged(c.Brief, state, read, plan.Txn.ReadTimestamp, hlc.Max), api.Code_CONFLICT) {
			return read.Start
		}
	}
	return nil
}

// enqueue ends a trial.
func (h *committer) enqueue(c *Call, trial *txn.Queued, tried *txn.Plan, failed bool) verdict {
	if trial.Doubtful = failed; failed || trial.Unproven {
		trial.Proof = txn.Proof{}
	} else {
		trial.Proof = txn.Left(trial.Proof, tried)
	}
	h.txns.PassOn(trial.ID, tried.Txn, trial.Proof)
	h.txns.Queue.Add(trial)
	if v := h.awaitPlace(c, trial, h.env.Mono()); v.stops() {
		return v
	}
	return waitFor(again)
}

// awaitPlace lets a queued commit go on once it is the first on its keys. One across ranges goes to its
// coordinator sooner, and comes back for the decision.
func (h *committer) awaitPlace(c *Call, queued *txn.Queued, mono time.Duration) verdict {
	var ahead *txn.Queued
	switch {
	case c.Request.Commit.Attempt != nil:
		ahead = h.txns.Queue.Ahead(queued, mono)
	case queued.Preparing:
		return await(queued.Gone()) // This is another copy of it.
	case !queued.Crosses:
		ahead = h.txns.Queue.Ahead(queued, mono)
	default:
		if ahead = h.txns.Queue.AheadOfPrepares(queued, mono); ahead == nil {
			queued.Prepare(c.party.Owner, mono)
			v := h.crossesRanges()
			v.response.Timestamp = h.txns.Queue.Eldest(queued, mono)
			return v
		}
	}
	if !queued.Preparing {
		queued.Expires, queued.Leaves = c.party.Stays(mono), c.party.Leaves
	}
	if ahead == nil {
		return verdict{}
	}
	queuedBehind.Hit()
	return await(ahead.Gone())
}

// everywhere returns the writes, in all ranges, of a commit that is being decided, or nil if they are not known.
func (h *committer) everywhere(req *wire.Commit, plan *txn.Plan) []*command.Version {
	if req.Attempt == nil {
		return plan.Writes
	}
	if queued := h.txns.Queue.Find(req.Id); queued != nil {
		return queued.Origin.Everywhere
	}
	return nil
}

// roomy returns the proof of a commit that is being decided.
func (h *committer) roomy(c *Call, plan *txn.Plan, at hlc.Timestamp) txn.Proof {
	req := c.Request.Commit
	var left txn.Proof
	queued := h.txns.Queue.Find(req.Id)
	if queued != nil && !queued.Doubtful {
		left = queued.Proof
	}
	switch {
	case req.Attempt == nil && queued == nil:
		left = txn.Left(c.counters, plan)
		h.txns.PassOn(req.Id, plan.Txn, left)
		fallthrough
	case req.Attempt == nil:
		return h.txns.Decided(queued, left, plan.Shareable(), plan.Roomy(), at)
	case queued == nil:
		return txn.Proof{}
	case req.Roomy:
		return h.txns.Decided(queued, left, queued.Adds, queued.Adds, at)
	}
	return h.txns.Decided(queued, left, queued.Adds, nil, at)
}

// dequeue takes a transaction's commit out of the queue, if it is there, and reports whether it was.
func (h *core) dequeue(id *wire.TxnID, proposed bool) bool {
	queued := h.txns.Queue.Find(id)
	if queued == nil {
		return false
	}
	if !proposed {
		chainBroken.Hit()
	}
	if proposed && queued.Preparing {
		h.txns.EndTurn(queued.Prepared, h.env.Mono())
	}
	h.txns.Queue.Remove(queued, proposed)
	return true
}

func (h *committer) crossesRanges() verdict {
	v := h.describe()
	v.response.CrossesRanges = true
	return v
}

// finishAttempt drops what the range keeps for a coordinator: a place in the queue if the attempt failed, and
// otherwise its record, which no part needs any more (X2). The record goes with the range's next entry.
func (h *committer) finishAttempt(c *Call, _ hlc.Timestamp) verdict {
	if req := c.Request.Finish; req.Resolved == nil {
		h.dequeue(req.Id, false)
	} else {
		h.log.obsolete = append(h.log.obsolete, command.AttemptRecord(req.Id, req.Resolved))
	}
	return respond(&wire.Response{})
}
