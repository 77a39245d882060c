package route

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A client is new for detourTime.
	detourTime = 30 * time.Second
	// It makes at most detourRate a second, since a busy client needs them soon, and many may have the same first node.
	detourRate, detourBurst = 500, 250
	// A batch that leaves later than this after one asks for nothing to be passed on, since a redirect is quicker.
	detourLinger = 250 * time.Millisecond
)

// detours has a new client's first node pass on the gets for which it lacks the route, or a connection to the holder.
// Those cost several times as much as a get, so a crowd of new clients that made them all at once would fall behind for seconds.
type detours struct {
	first atomic.Pointer[link] // nil unless the client is new
	// learning is set while one such get goes the usual way. So the client learns as fast as its machine allows.
	learning atomic.Bool
	limit    *rate.Limiter
	// until is detourLinger after the last one.
	until atomic.Int64
}

// beginDetours does nothing in a cluster so large that the first node must not connect to all others.
func (r *Router) beginDetours(first *link) {
	if len(r.Stores()) <= defaultDirectPeers+1 {
		r.detours.limit = rate.NewLimiter(detourRate, detourBurst)
		r.detours.first.Store(first)
	}
}

// detour returns the session that a get is to go by, or nil if it goes the usual way. A get that learns must say when it has.
func (r *Router) detour(key []byte) (by *session, learns bool) {
	d := &r.detours
	first := d.first.Load()
	if first == nil {
		return nil, false
	}
	if r.mono() > detourTime {
		d.first.Store(nil)
		return nil, false
	}
	holder := r.table.Hint(key, false).Holder()
	if (*r.links.Load())[holder] != nil || r.relaying() {
		return nil, false
	}
	if learns = d.learning.CompareAndSwap(false, true); learns || !d.limit.Allow() {
		return nil, learns
	}
	d.until.Store(int64(r.mono() + detourLinger))
	return first.up(), false
}

func (d *detours) learned() { d.learning.Store(false) }

// passesOn reports whether the link's node is to pass on the gets that it does not hold.
func (l *link) passesOn() bool {
	r := l.router
	return r.relaying() || l == r.detours.first.Load() && r.mono() < time.Duration(r.detours.until.Load())
}
