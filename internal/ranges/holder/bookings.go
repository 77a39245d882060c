package holder

import (
	"errors"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/txn"
	"github.com/tallowmere/waybill/internal/storage/mvcc"
)

// book serves a booking, which stores nothing and promises nothing. It yields if the transaction should not keep its
// bookings: because it would conflict, or because its wait may be long.
func (h *committer) book(c *Call, plan *txn.Plan) verdict {
	e := evaluation{plan: plan, brief: c.Brief}
	if v := h.admitted(c, func(c *Call, now hlc.Timestamp) verdict {
		e.state, e.written = h.state, h.written
		return h.awaitBooked(c, plan, now)
	}); v.stops() {
		return v
	}
	err := h.validate(&e)
	if errors.Is(err, mvcc.ErrWouldWait) {
		return waitFor(again)
	}
	return respond(&wire.Response{Yielded: err != nil})
}

// awaitBooked lets a booking go on once its turn has come.
func (h *committer) awaitBooked(c *Call, plan *txn.Plan, now hlc.Timestamp) verdict {
	req, mono := c.Request.Prepare, h.env.Mono()
	h.identifyCommit(c, req.Id, req.Attempt, plan.Txn, req.Attempt.Priority)
	switch {
	case len(plan.Reads)+len(plan.Writes) == 0:
		h.txns.EndBookings(c.party.ID)
		h.txns.Depart(req.Attempt.Nonce, mono)
		return respond(&wire.Response{})
	case !plan.Within(h.bounds):
		return h.crossesRanges()
	case h.txns.Departed.Has(req.Attempt.Nonce, mono):
		return yield()
	case h.planAwaits(c, plan):
		return waitFor(soon)
	case req.Alone && h.passesOver(c, plan, nil, now):
		return respond(&wire.Response{Yielded: true, TooLate: true})
	}
	in := h.txns.Intents.Blocker(plan)
	if in != nil && (in.Part == nil || in.Written() || mono >= in.Came+txn.StuckTime) {
		return yield()
	}
	h.txns.Book(&c.party, plan, c.Request.Key, mono)
	if !req.Alone { // It has its place at its anchor, and gives that up only if its part would have to yield.
		yields, _ := h.txns.GivesWay(&c.party, plan, false, mono)
		return respond(&wire.Response{Behind: yields || in != nil && txn.Yields(req.Attempt, in)})
	}
	come, turn := h.txns.AwaitBooked(&c.party, plan, mono)
	switch {
	case come:
		return verdict{}
	case turn == nil:
		return yield()
	case mono >= c.Began+txn.BookingWait:
		return respond(&wire.Response{Behind: true})
	}
	c.party.WakeBy(c.Began + txn.BookingWait)
	return await(turn)
}
