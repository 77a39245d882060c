package route

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/route/table"
)

// lookouts has one of a client's gets go the long way for a range whose holder is out of reach, while the others wait for it.
// That way costs a get several times the CPU and the stack, and two requests to healthy nodes. For thousands a
// second, the program's collections then hold up all its requests.
type lookouts struct {
	mu      sync.Mutex
	byRange map[table.Hint]<-chan struct{}
}

// outOfReach reports whether a client has a store's answers neither from it nor, of late, through another node.
func (r *Router) outOfReach(store wire.StoreID) bool {
	l := (*r.links.Load())[store]
	return r.node == nil && l != nil && !r.reachable(store) && r.mono() >= time.Duration(l.servesUntil.Load())
}

// noteForwarded notes that a store has answered through another node.
func (r *Router) noteForwarded(store wire.StoreID) {
	if l := (*r.links.Load())[store]; l != nil && l.up() == nil {
		l.servesUntil.Store(int64(r.mono() + searchTime))
	}
}

// sitOut reports whether an unanswered get has waited for a lookout, and is to begin anew. It may become the lookout instead.
//
//go:noinline
func (p PendingGet) sitOut(ctx context.Context) bool {
	w, r := p.w, p.w.get.router
	if w.get.learns || w.reply.shed || !r.outOfReach(w.to.store) {
		return false
	}
	back := r.lookouts.join(w)
	if back == nil {
		return false
	}
	r.strays.enter()
	select {
	case <-back:
	case <-ctx.Done():
	}
	r.strays.leave()
	return ctx.Err() == nil
}

// join returns a channel that is closed when the range's lookout is back, or nil if the get is to be that.
func (l *lookouts) join(w *waiter) <-chan struct{} {
	l.mu.Lock()
	defer l.mu.Unlock()
	back := l.byRange[w.to.hint]
	if back == nil {
		l.byRange[w.to.hint] = l.appoint(w)
	}
	return back
}

// appoint also lets the others go once the range has a new holder, or should have, since the lookout may wait for its own key.
func (l *lookouts) appoint(w *waiter) <-chan struct{} {
	r, hint, key, back := w.get.router, w.to.hint, bytes.Clone(w.get.key), make(chan struct{})
	away, cancel := context.WithTimeout(r.tasks.ctx, failoverTime)
	w.get.lookedOut = cancel
	go func() {
		r.watchHolder(away, hint.Route(), key, false, cancel)
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.byRange, hint)
		close(back)
	}()
	return back
}
