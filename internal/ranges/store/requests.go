package store

import (
	"cmp"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/ranges/holder"
	"github.com/tallowmere/waybill/internal/ranges/replica"
)

// How long a request is held before it is sent back to its router.
const (
	holdTime = time.Second
	// unservedHoldTime is short, since this store may be the one that is cut off.
	unservedHoldTime = 250 * time.Millisecond
	// importHoldTime saves sending a large block again.
	importHoldTime = 10 * time.Second
)

// handOnTime is far more than a store that has found damage takes to hand its leases on.
const handOnTime = 15 * time.Second

const longestPoll = 40 * time.Millisecond

// mostHeldReads is how many held reads are tried at once. Each has a goroutine, thousands may be woken together, and a read's rows
// are in memory before its caller can charge them. So they are bounded as the workers are that first try them.
const mostHeldReads = 32

// Submit starts a request, which it does not modify and may keep. It may read the disk, but never waits. done is
// called once with a response that it may keep and change, perhaps before Submit returns and perhaps on
// an event loop, so it must not block.
func (s *Store) Submit(req *wire.Request, done func(*wire.Response)) {
	s.serve(&holder.Call{Request: req, Done: done, Host: host{s}, Patience: holdLimit(req, holder.Wait{})})
}

// SubmitBrief is Submit for a caller that must not block, such as another request's done. What needs the disk,
// or much time, gets a goroutine.
func (s *Store) SubmitBrief(req *wire.Request, done func(*wire.Response)) {
	if rest := s.TryBrief(req, done); rest != nil {
		go rest()
	}
}

// TryBrief is SubmitBrief that returns such work, for the caller to have run.
func (s *Store) TryBrief(req *wire.Request, done func(*wire.Response)) (rest func()) {
	if !s.enter() {
		done(&wire.Response{Redirect: true})
		return nil
	}
	c := &holder.Call{Request: req, Done: done, Host: host{s}, Patience: holdLimit(req, holder.Wait{}), Brief: true}
	switch wait := s.try(c); {
	case wait.AtOnce():
		c.Brief, rest = false, func() { s.serve(c) }
	case wait.Pending():
		s.await(c, wait)
		return nil
	}
	s.leave()
	return rest
}

// Resume takes back a call that a holder has parked.
func (h host) Resume(c *holder.Call) {
	if c.Brief = true; h.overdue(c, holder.Wait{}) {
		h.sendBack(c, holder.Wait{})
	} else {
		h.serve(c)
	}
}

// HandOn lets a call fail only if no sound replica is there to take the lease.
func (h host) HandOn(c *holder.Call, err error) bool {
	if !h.cfg.Engine.MetDamage(err) {
		return false
	}
	late := time.Since(h.cfg.Engine.LatestDamage().Found) > handOnTime
	if r := h.index.find(routingKey(c.Request)); r != nil && (!r.Shared() || late && !h.hasSoundPeer(r.Route().Range)) {
		return false
	}
	h.sendBack(c, holder.Wait{})
	return true
}

func (s *Store) serve(c *holder.Call) {
	if !s.enter() {
		c.Done(&wire.Response{Redirect: true})
	} else if wait := s.try(c); wait.Pending() {
		s.await(c, wait)
	} else {
		s.leave()
	}
}

// overdue reports whether a call has waited too long. A prepare that outlived its coordinator's wait would lock
// its keys until it counts as abandoned.
func (s *Store) overdue(c *holder.Call, wait holder.Wait) bool {
	waited := s.env.Mono() - c.Began
	return waited > holdLimit(c.Request, wait) || c.Request.Expired(waited)
}

var peekers = sync.Pool{New: func() any { return new(holder.Peeker) }}

// Peek answers, in order, those current reads of the keys that need neither the disk nor a wait, and leaves
// the others to Submit. The reads must have arrived before the call. A value lasts only while answer runs.
func (s *Store) Peek(keys [][]byte, answer func(i int, v rows.Entry, at hlc.Timestamp)) {
	if !s.enter() {
		return
	}
	defer s.leave()
	s.stir()
	p := peekers.Get().(*holder.Peeker)
	defer peekers.Put(p)
	p.Begin(&s.env.Env)
	for first := 0; first < len(keys); first += prefetchKeys {
		some := keys[first:min(first+prefetchKeys, len(keys))]
		replicas := s.prefetched(some)
		s.cfg.Engine.Prefetch(some)
		for _, r := range replicas[:len(some)] {
			if r != nil {
				r.PrefetchHolder()
			}
		}
		for i, key := range some {
			if r := replicas[i]; r != nil {
				if v, at, ok := r.Peek(p, key); ok {
					answer(first+i, v, at)
				}
			}
		}
	}
}

func routingKey(req *wire.Request) ([]byte, bool) {
	if req.Reverse() {
		return req.End, true
	}
	return req.Key, false
}

func (s *Store) try(c *holder.Call) holder.Wait {
	r := s.index.find(routingKey(c.Request))
	if r == nil || s.closed.Load() {
		c.Done(&wire.Response{Redirect: true})
		return holder.Wait{}
	}
	s.stir()
	return r.Serve(c)
}

// hold tries a call again and again, until it is answered or parked or its time is up. Waits are short, so it leaves
// it to the next try to notice that the store has closed: thousands of selects on one channel contend.
func (s *Store) hold(c *holder.Call, wait holder.Wait) {
	defer s.leave()
	c.Began = cmp.Or(c.Began, s.env.Mono())
	if c.Brief {
		c.Brief = false
		if wait = s.tryInTurn(c); !wait.Pending() {
			return
		}
	}
	timer := time.NewTimer(wait.For)
	defer timer.Stop()
	watch := leaseWatch{store: s}
	defer watch.end()
	for ; wait.Pending(); wait = s.tryInTurn(c) {
		if s.overdue(c, wait) {
			s.sendBack(c, wait)
			return
		}
		// A call that polls does so ever more rarely, or those that wait would take the CPU from what they wait for.
		waited := s.env.Mono() - c.Began
		if wait.For >= time.Millisecond {
			wait.For = max(wait.For, min(waited/4, longestPoll))
		}
		watched := watch.join(c, wait)
		if watched != nil {
			wait.For = unservedHoldTime - waited + time.Millisecond
		}
		timer.Reset(wait.For)
		select {
		case <-wait.On:
		case <-watched:
		case <-timer.C:
		}
		if c.Request.Expired(s.env.Mono() - c.Began) {
			s.sendBack(c, wait)
			return
		}
	}
}

// tryInTurn is try for a call that has been held. A read that gets no turn in time, as beside reads that hang, is sent back.
func (s *Store) tryInTurn(c *holder.Call) holder.Wait {
	if req := c.Request; req.Get == nil && req.Scan == nil && req.History == nil && req.Export == nil {
		return s.try(c)
	}
	select {
	case s.heldReads <- struct{}{}:
	default:
		late := time.NewTimer(holdTime)
		defer late.Stop()
		select {
		case s.heldReads <- struct{}{}:
		case <-late.C:
			s.sendBack(c, holder.Wait{})
			return holder.Wait{}
		}
	}
	defer func() { <-s.heldReads }()
	return s.try(c)
}

// leaseWatch has just one of the calls that wait for a range to be served poll it, however many they are.
type leaseWatch struct {
	store *Store
	// While this call is the one: its range, and what the others wait for.
	of    *replica.Replica
	ended chan struct{}
}

// join returns nil if the call must look for itself.
func (w *leaseWatch) join(c *holder.Call, wait holder.Wait) <-chan struct{} {
	if !wait.Unserved {
		w.end()
		return nil
	}
	if w.ended != nil {
		return nil
	}
	r, own := w.store.index.find(routingKey(c.Request)), make(chan struct{})
	if other, watched := w.store.watches.LoadOrStore(r, own); watched {
		return other.(chan struct{})
	}
	w.of, w.ended = r, own
	return nil
}

func (w *leaseWatch) end() {
	if w.ended != nil {
		w.store.watches.Delete(w.of)
		close(w.ended)
		w.of, w.ended = nil, nil
	}
}

func holdLimit(req *wire.Request, wait holder.Wait) time.Duration {
	switch {
	case wait.Unserved:
		return unservedHoldTime
	case req.ImportStep != nil:
		return importHoldTime
	}
	return holdTime
}

func (s *Store) sendBack(c *holder.Call, wait holder.Wait) {
	response := &wire.Response{Redirect: true}
	if route := s.Lookup(routingKey(c.Request)); route != nil && wait.Unserved {
		response.Routes = []*wire.Route{{Range: route.Range}}
	} else if route != nil {
		response.Routes = []*wire.Route{route}
	}
	c.Done(response)
}
