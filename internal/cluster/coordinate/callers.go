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

	mu sync.Mutex
	// waiting has each wait under its commit's ticket, and under its attempt's nonce.
	waiting  map[uint64][]*wait
	departed txn.Departed
}

type wait struct {
	cancel context.CancelFunc
	// keys are those of the prepares that it is for, if any.
	keys  [][]byte
	small bool
}

// Abandon notes that the caller of the commit with that ticket has gone. The commit may still apply.
func (c *Coordinator) Abandon(ticket uint64) {
	cs := &c.callers
	cs.mu.Lock()
	defer cs.mu.Unlock()
	cs.departed.Add(ticket, time.Since(cs.born))
	for _, w := range cs.waiting[ticket] {
		w.cancel()
	}
}

// whileWanted bounds a wait for the transaction's turn, or for some prepares. Several may run at once.
func (t *transaction) whileWanted(parent context.Context, prepares ...*exchange) (context.Context, context.CancelFunc) {
	cs, ticket := &t.callers, t.commit.Ticket()
	ctx, cancel := context.WithDeadline(parent, t.wanted)
	w, names := &wait{cancel: cancel, small: t.small}, [...]uint64{ticket, t.id.Nonce}
	for _, x := range prepares {
		w.keys = append(w.keys, x.req.Key)
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for _, name := range names {
		cs.waiting[name] = append(cs.waiting[name], w)
	}
	if cs.departed.Has(ticket, time.Since(cs.born)) {
		cancel()
	}
	return ctx, func() {
		cancel()
		cs.mu.Lock()
		defer cs.mu.Unlock()
		for _, name := range names {
			if cs.waiting[name] = slices.DeleteFunc(cs.waiting[name], func(other *wait) bool { return other == w }); len(cs.waiting[name]) == 0 {
				delete(cs.waiting, name)
			}
		}
	}
}
