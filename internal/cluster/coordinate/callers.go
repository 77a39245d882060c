package coordinate

import (
	"context"
	"sync"
	"time"

	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// callers ends the waits of transactions that nobody wants any more. They would otherwise take the turns of
// those that somebody does, and so make those callers leave too (P10).
type callers struct {
	born time.Time

	mu       sync.Mutex
	waiting  map[uint64]context.CancelFunc
	departed txn.Departed
}

// Abandon notes that the caller of the commit with that ticket has gone. The commit may still apply.
func (c *Coordinator) Abandon(ticket uint64) {
	cs := &c.callers
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.departed.Add(ticket, time.Since(cs.born))
	if cancel := cs.waiting[ticket]; cancel != nil {
		cancel()
	}
}

// whileWanted bounds a wait for the transaction's turn.
func (t *transaction) whileWanted(parent context.Context) (context.Context, context.CancelFunc) {
	cs, ticket := &t.callers, t.commit.Ticket()
	ctx, cancel := context.WithDeadline(parent, t.wanted)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.waiting[ticket] = cancel; cs.departed.Has(ticket, time.Since(cs.born)) {
		cancel()
	}
	return ctx, func() {
		cancel()
		cs.mu.Lock()
		defer cs.mu.Unlock()
		delete(cs.waiting, ticket)
	}
}
