package seal

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// No safety rests on these times.
const (
	// callTime is how long a store may take to answer.
	callTime = 2 * liveness.Period
	// retryTime separates the tries at a lifting or an endorsement. They overlap, so that a silent store holds up nothing else.
	retryTime = 2 * liveness.Tick
	// never is when something that is under way is next due.
	never = time.Duration(1<<63 - 1)
)

// Run does the book's chores until ctx ends.
func (b *Book) Run(ctx context.Context) {
	defer b.calls.Wait()
	for {
		var again <-chan time.Time
		if b.tend(ctx) {
			again = time.After(liveness.Tick)
		}
		select {
		case <-b.stir:
		case <-again:
		case <-ctx.Done():
			return
		}
	}
}

// Stir has the chores looked at, as they must be when support between stores changes.
func (b *Book) Stir() { pace.Signal(b.stir) }

// tend starts whatever is due, and reports whether more may become so.
func (b *Book) tend(ctx context.Context) (pending bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := b.live.Mono()
	b.forgetEnded()
	urgent := round{}
	b.lift(urgent, now)
	b.endorse(urgent, now)
	if len(urgent) > 0 {
		b.calls.Go(func() { b.finish(ctx, urgent) })
	}
	b.keepOffers(ctx, now)
	return b.askLeave(ctx, now) || len(b.offers)+len(b.duties) > 0
}

// A round is one call to each of some stores.
type round map[wire.StoreID]*call

type call struct {
	request *wire.SealRequest
	// then runs under the book's lock, if the store answers.
	then []func(*wire.SealAnswer)
}

// ask returns the request for a store, to add a question to.
func (r round) ask(store wire.StoreID, then func(*wire.SealAnswer)) *wire.SealRequest {
	c := r[store]
	if c == nil {
		c = &call{request: &wire.SealRequest{To: store}}
		r[store] = c
	}
	if then != nil {
		c.then = append(c.then, then)
	}
	return c.request
}

// confirm calls then for each of a seal's keepers that still has its ticket. They are told which run of the other party that is for.
func (r round) confirm(s *wire.Seal, party *wire.StoreRun, then func()) {
	for _, ticket := range s.Tickets {
		var i int
		req := r.ask(ticket.Keeper.GetStore(), func(answer *wire.SealAnswer) {
			if i < len(answer.Confirmed) && answer.Confirmed[i] {
				then()
			}
		})
		i, req.Confirm, req.ConfirmFor = len(req.Confirm), append(req.Confirm, ticket), append(req.ConfirmFor, party)
	}
}

// finish makes a round's calls side by side, and waits for them.
func (b *Book) finish(ctx context.Context, r round) {
	ctx, cancel := context.WithTimeout(ctx, callTime)
	defer cancel()
	var calls sync.WaitGroup
	defer calls.Wait()
	for store, c := range r {
		calls.Go(func() {
			c.request.From = b.self.Store
			answer, err := b.neighbours.AskSeals(ctx, c.request)
			b.mu.Lock()
			defer b.mu.Unlock()
			if err != nil {
				b.failed[store] = b.live.Mono()
				return
			}
			for _, then := range c.then {
				then(answer)
			}
		})
	}
}
