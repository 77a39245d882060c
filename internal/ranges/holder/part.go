package holder

import (
	"cmp"
	"errors"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/txn"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

var (
	partInherited = probe.New("part_inherited_with_lease")
	partsOrdered  = probe.New("part_waited_for_earlier_part")
	votedEarly    = probe.New("part_voted_before_it_was_durable")
	partRecalled  = probe.New("prepare_met_its_abort")
	partRepeated  = probe.New("part_prepared_after_commit")

	anchorOutOfReach = probe.New("attempt_yielded_to_part_with_lost_anchor")
)

func (h *committer) addPart(part *command.Part) *txn.Intent {
	mono := h.env.Mono()
	in := &txn.Intent{Timestamp: part.Vote, Writes: part.Writes, Part: part, Came: mono, Due: mono + leastPatience}
	h.txns.Intents.Add(in)
	return in
}

func (h *committer) loadParts(keys span.Span) error {
	for _, record := range h.records.List(command.PartKind) {
		if !keys.Contains(record.Key) {
			continue
		}
		value, err := h.readRecord(false, &command.Record{Kind: record.Kind, Key: record.Key, Id: record.ID})
		if err != nil {
			return err
		}
		partInherited.Hit()
		if err := h.addStoredPart(value); err != nil {
			return err
		}
	}
	return nil
}

func (h *committer) addStoredPart(value []byte) error {
	part := &command.Part{}
	if err := part.UnmarshalVT(value); err != nil {
		return err
	}
	in := h.addPart(part)
	// The time under earlier holders counts. If the clocks mislead, an attempt is only made again.
	in.Durable, in.Due = true, in.Due-time.Duration(max(h.env.Clock.Now(), part.Vote)-part.Vote)
	in.Came = in.Due - leastPatience
	return nil
}

// vote validates one range's part of a transaction, and replicates it as a lock on all that it
// reads and writes (X1). Its writes stay outside the versioned data until it is resolved (X3).
func (h *committer) vote(c *Call, plan *txn.Plan) verdict {
	key, req := c.Request.Key, c.Request.Prepare
	plan.Anchor = req.Id.Anchor
	if req.Shares && !c.unshared {
		plan.Share()
	}
	if req.Books {
		return h.book(c, plan)
	}
	stale := h.staleRead(c, plan)
	var e evaluation
	if v := h.admitted(c, func(_ *Call, now hlc.Timestamp) (v verdict) {
		if in := h.txns.Intents.Part(key, req.Attempt.Nonce); in != nil && !in.Holds(plan) {
			return refuse(api.Errorf(api.Code_INTERNAL, "an attempt has two different parts under key %q", keys.Veiled(key)))
		} else if in != nil && in.Durable {
			return respond(&wire.Response{Timestamp: in.Part.Vote, Rows: in.Part.Results, Roomy: len(in.Part.Adds) > 0})
		} else if in != nil {
			return waitFor(soon)
		}
		if !plan.Within(h.bounds) {
			return h.crossesRanges()
		}
		e, v = h.takeTurn(c, plan, stale, now)
		return v
	}); v.stops() {
		return v
	}
	results, err := h.run(&e)
	if errors.Is(err, mvcc.ErrWouldWait) {
		return waitFor(again)
	}
	if err == nil && plan.NearOverflow() {
		c.unshared = true
		return waitFor(again)
	}
	return h.leave(c, e, func(c *Call, now hlc.Timestamp) verdict {
		if err != nil {
			return h.report(c, e, err)
		}
		if h.txns.Departed.Has(req.Attempt.Nonce, h.env.Mono()) { // Its abort came during the evaluation.
			return recalled()
		}
		part := &command.Part{
			Key: key, Id: req.Id, Attempt: req.Attempt, Vote: h.highWater.Next(now),
			Reads: plan.Guarded(), Writes: plan.Writes, Adds: plan.Adds, Results: results, Author: req.Txn.Author,
		}
		record := command.PartRecord(part)
		record.Value = command.Encode(part)
		cmd := &command.Command{Timestamp: part.Vote, Fresh: true, Records: []*command.Record{record}}
		// A part that has committed can no longer be refused, so its writes are checked now.
		if err := cmp.Or(cmd.CheckLimits(), command.CheckWrites(part.Writes)); err != nil {
			return refuse(err)
		}
		h.txns.Queue.Overtake(plan.Writes)
		p := &proposal{intent: h.addPart(part), stays: true}
		// If the part were lost, a later call under a caller's own ID could conflict while this one can still commit (X4).
		mayBeLost := req.MayVoteEarly && (req.Id.Born != 0 || len(plan.Txn.Reads) == 0)
		if mayBeLost && len(plan.Writes) == 0 && len(e.unapplied) == 0 && h.mayVoteEarly(part.Vote) {
			votedEarly.Hit()
			p.idle = true
			h.proposeAs(p, cmd)
			h.wake(false) // A range that sleeps has no tick to end the keeping back.
			return respond(&wire.Response{Timestamp: part.Vote, Rows: results, VoteUntil: h.earlyVoteLimit(part.Vote)})
		}
		defer h.hurryFor(c.Request.Urgent)
		p.call, p.timestamp, p.rows = c, part.Vote, results
		if hot := h.txns.Awaited(plan.Writes); hot != nil || len(plan.Adds) > 0 {
			p.response = &wire.Response{Timestamp: part.Vote, Rows: results, HotKey: hot, Roomy: len(plan.Adds) > 0}
		}
		return h.proposeAs(p, cmd)
	})
}

// takeTurn begins a prepare's evaluation, unless an older transaction goes first (X10).
func (h *committer) takeTurn(c *Call, plan *txn.Plan, contested []byte, now hlc.Timestamp) (evaluation, verdict) {
	req, mono := c.Request.Prepare, h.env.Mono()
	underWay := req.Attempt
	if req.Since != 0 {
		underWay = &wire.Attempt{Nonce: underWay.Nonce, Owner: underWay.Owner, Priority: req.Since}
	}
	h.identifyCommit(c, req.Id, req.Attempt, plan.Txn, underWay.Priority)
	if req.Alone {
		underWay = nil
	}
	h.txns.EndBookings(c.party.ID)
	if gone := h.txns.Departed.Has(req.Attempt.Nonce, mono); gone || req.Alone && h.passesOver(c, plan, nil, now) {
		h.txns.Release(&c.party, plan, mono) // A lock may have come to it while it waited.
		if gone {
			return evaluation{}, recalled()
		}
		v := yield()
		v.response.TooLate = true
		return evaluation{}, v
	}
	if contested == nil {
		contested = h.contested(c, req.Id, plan)
	}
	if contested == nil {
		if yields, turn := h.txns.GivesWay(&c.party, plan, req.Alone, mono); turn != nil {
			return evaluation{}, await(turn)
		} else if yields {
			return evaluation{}, yield()
		}
	}
	return h.enter(c, plan, underWay, contested, now)
}

func recalled() verdict {
	partRecalled.Hit()
	return respond(&wire.Response{Yielded: true, Recalled: true})
}

// resolve writes or drops a part. A commit may lie below the floor, since the part's locks kept every
// read and write that it could disturb away. It raises the floor in turn, which protects the part's
// reads up to the commit timestamp (X1). It lets the request go on only to look up the part's counters.
func (h *committer) resolve(c *Call, counters *counters) verdict {
	req := c.Request.Resolve
	in := h.txns.Intents.Part(c.Request.Key, req.Attempt)
	if in == nil {
		if req.Timestamp == 0 { // The prepare may be waiting here, or yet to come.
			h.txns.Depart(req.Attempt, h.env.Mono())
		}
		// Above the ceiling, a successor that this holder does not know of may have the part (L4).
		if v := h.adopt(max(req.Timestamp, req.Divided)); v.stops() {
			return v
		}
		h.highWater.Record(req.Timestamp) // X17
		return respond(&wire.Response{})
	}
	if in.Resolving {
		return await(in.Gone())
	}
	cmd := &command.Command{Records: []*command.Record{command.PartRecord(in.Part)}}
	switch {
	case req.Timestamp >= in.Part.Vote:
		if v := h.adopt(req.Timestamp); v.stops() {
			return v
		}
		if imp := h.state.Occupant(req.Timestamp); imp != nil {
			return h.makeWay(imp)
		}
		h.txns.Intents.Decide(in, req.Timestamp)
		if v := h.awaitPieces(in); v.stops() {
			return v
		}
		if earlier := h.txns.Intents.Before(in); earlier != nil {
			partsOrdered.Hit()
			return await(earlier.Changed())
		}
		if len(in.Part.Adds) > 0 {
			if summed := h.sum(in, counters); !summed {
				return verdict{}
			}
		}
		cmd.Timestamp, cmd.Writes, cmd.Author = req.Timestamp, in.Writes, in.Part.Author
		if isOwn(in.Part.Id) && len(in.Writes) > 0 {
			cmd.Records = append(cmd.Records, command.Receipt(in.Part, req.Timestamp))
		}
		h.txns.EndTurn(in.Came, h.env.Mono())
		h.txns.ReleaseLasting(in, h.env.Mono())
	case req.Timestamp != 0:
		// A commit is at or above every vote it counted, so this part came from a delayed copy of a
		// prepare, after the real one was resolved.
		partRepeated.Hit()
	case len(in.Part.Pieces) > 0:
		h.dropped = append(h.dropped, in.Part)
		h.wake(false)
	}
	h.txns.Intents.Resolve(in)
	awaited := in.RemovalAwaited()
	defer h.hurryFor(c.Request.Urgent && awaited)
	return h.proposeAs(&proposal{intent: in, call: c, idle: !awaited}, cmd)
}

// hurryFor has a part replicated at once if its transaction holds up a queue in another range.
func (h *committer) hurryFor(urgent bool) {
	if urgent {
		h.hurry()
	}
}
