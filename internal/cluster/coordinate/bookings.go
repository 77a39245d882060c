package coordinate

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// An attempt that gives way in one range has wasted two log entries in each of the others. With many parts, the next would
// most likely give way elsewhere. So such a transaction books its keys in all ranges, and prepares once it is the first in each (X10).

var probeBooked = probe.New("booking_sent")

// contention rises with each such transaction that must wait, and falls by one with each other. So it is high if over a third wait.
type contention struct{ level atomic.Int32 }

const waitWeight, mostContention = 2, 16

// add may lose a concurrent change, which does no harm.
func (c *contention) add(n int32) { c.level.Store(min(max(c.level.Load()+n, 0), mostContention)) }

func (c *contention) high() bool { return c.level.Load() >= mostContention/2 }

func (c cutting) wide() bool { return len(c.others) > fewRequests }

// books reports whether the next attempt is to book first. That takes a round trip, so a first attempt does it only if many here have had to wait.
func (t *transaction) books(parts cutting) bool {
	return parts.wide() && !t.refusedAlone &&
		(t.gaveWay != nil || t.contention.high()) &&
		!slices.ContainsFunc(parts.others, func(p *part) bool { return t.router.Absent(p.key) })
}

// book reports whether the transaction's turn has come. Otherwise it has answered the client, or seen to another attempt.
func (t *transaction) book(ctx context.Context, parts cutting) bool {
	// Its nonce is that of no attempt, so nothing could commit a booking even if it were taken for a part.
	t.id = &wire.Attempt{Nonce: rand.Uint64() | 1, Born: t.router.Time(), Priority: t.since, Owner: txn.OwnerOf(t.commit.Id, t.commit.Txn)}
	for alone := t.gaveWay != nil; ; alone = true {
		asked := parts.others
		if alone && len(parts.anchor.txn.Writes) > 0 {
			asked = append([]*part{parts.anchor}, asked...)
		}
		if alone && !t.waited {
			t.waited = true
			t.contention.add(waitWeight)
		}
		answers, over := t.sendBookings(ctx, asked, parts.shares, alone)
		if i := slices.IndexFunc(answers, func(x *exchange) bool { return !x.succeeded() }); i >= 0 {
			t.cutting, t.gaveWay = parts, asked[i]
			t.bookingFailed(answers[i], over)
			return false
		}
		if !slices.ContainsFunc(answers, func(x *exchange) bool { return x.resp.Behind }) {
			t.gaveWay = nil
			return true
		}
		t.eldest = 0
		if !alone {
			t.finish(&wire.Finish{Id: t.commit.Id})
		}
	}
}

func (t *transaction) sendBookings(ctx context.Context, parts []*part, shares, alone bool) (answers []*exchange, over bool) {
	t.booked = nil
	for _, p := range parts {
		probeBooked.Hit()
		req := &wire.Request{Key: p.key, Prepare: &wire.Prepare{Id: t.commit.Id, Attempt: t.id, Txn: keysOf(p.txn), Books: true, Alone: alone, Shares: shares}}
		t.booked, answers = append(t.booked, req), append(answers, &exchange{req: req})
	}
	ctx, release := t.whileWanted(ctx, answers...)
	defer release()
	t.sendAll(ctx, answers)
	t.turn = time.Now()
	return answers, ctx.Err() != nil
}

// keysOf returns a part without its values.
func keysOf(whole *wire.Txn) *wire.Txn {
	t := &wire.Txn{ReadTimestamp: whole.ReadTimestamp, Reads: whole.Reads, Gets: whole.Gets, LockOwner: whole.LockOwner, Claim: whole.Claim}
	for _, c := range whole.Conditions {
		t.Conditions = append(t.Conditions, &wire.Condition{Key: c.Key})
	}
	for _, w := range whole.Writes {
		t.Writes = append(t.Writes, &wire.Write{Key: w.Key, Kind: w.Kind, Delta: w.Delta, Commutes: w.Commutes})
	}
	return t
}

// bookingFailed has the part that was refused go ahead alone, to wait there or to find its conflict, if there is still time.
func (t *transaction) bookingFailed(x *exchange, over bool) {
	t.finish(&wire.Finish{Id: t.commit.Id})
	switch {
	case over:
		t.answer(wire.Failure(errContended))
	case x.resp.GetTooLate():
		t.answer(&wire.Response{Error: txn.ErrPassedOver, TooLate: true})
	default:
		t.cancelBookings()
		t.failures, t.refusedAlone = t.failures+1, true
		t.startAside()
	}
}

// cancelBookings does not wait for that, since they also lapse.
func (t *transaction) cancelBookings() {
	if len(t.booked) == 0 {
		return
	}
	var cancels []*exchange
	for _, req := range t.booked {
		none := &wire.Prepare{Id: req.Prepare.Id, Attempt: req.Prepare.Attempt, Txn: &wire.Txn{}, Books: true}
		cancels = append(cancels, &exchange{req: &wire.Request{Key: req.Key, Prepare: none}})
	}
	t.booked = nil
	t.sendAside(cancels, txn.BookingTime)
}
