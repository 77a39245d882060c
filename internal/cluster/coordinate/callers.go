package coordinate

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/internal/ranges/txn"
)

// callers ends the waits of transactions that nobody wants any more. They would otherwise take the turns of
// those that somebody does, and so make those callers leave too (P10).
type callers struct {
	born time.Time

	mu       sync.Mutex
	waiting  map[uint64][]*context.CancelFunc
	departed txn.Departed
}

// Abandon notes that the caller of the commit with that ticket has gone. The commit may still apply.
func (c *Coordinator) Abandon(ticket uint64) {
	cs := &c.callers
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.departed.Add(ticket, time.Since(cs.born))
	for _, cancel := range cs.waiting[ticket] {
		(*cancel)()
	}
}

// whileWanted bounds a wait for the transaction's turn, or for its votes. Several may run at once.
func (t *transaction) whileWanted(parent context.Context) (context.Context, context.CancelFunc) {
	cs, ticket := &t.callers, t.commit.Ticket()
	ctx, cancel := context.WithDeadline(parent, t.wanted)
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.waiting[ticket] = append(cs.waiting[ticket], &cancel); cs.departed.Has(ticket, time.Since(cs.born)) {
		cancel()
	}
	return ctx, func() {
		cancel()
		cs.mu.Lock()
		defer cs.mu.Unlock()
		cs.waiting[ticket] = slices.DeleteFunc(cs.waiting[ticket], func(c *context.CancelFunc) bool { return c == &cancel })
		if len(cs.waiting[ticket]) == 0 {
			delete(cs.waiting, ticket)
		}
	}
}
