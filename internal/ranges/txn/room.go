package txn

import (
	"slices"
	"sync/atomic"
	"time"
)

// Signal is something to wait for. It costs nothing while nobody does.
type Signal struct{ waiters []*Waiter }

// Waiter is a call's place in a Room.
type Waiter struct {
	// Call is for the room's owner to use.
	Call any
	// Until is the monotonic time at which it is woken at the latest.
	Until time.Duration
	// Name, if not zero, is the one under which its caller would depart.
	Name uint64

	room *Room
	on   *Signal
	slot int
}

// Room holds the calls that wait for signals, so that none needs a goroutine or a timer.
type Room struct {
	waiting, woken []*Waiter
	anyWoken       atomic.Bool
}

// Park has a call wait for a signal.
func (r *Room) Park(w *Waiter, on *Signal) {
	w.room, w.on, w.slot = r, on, len(r.waiting)
	r.waiting, on.waiters = append(r.waiting, w), append(on.waiters, w)
}

func (s *Signal) fire() {
	for _, w := range s.waiters {
		w.room.wake(w)
	}
	s.waiters = nil
}

func (s *Signal) awaited() bool { return len(s.waiters) > 0 }

func (r *Room) wake(w *Waiter) {
	last := len(r.waiting) - 1
	r.waiting[w.slot], r.waiting[last].slot = r.waiting[last], w.slot
	r.waiting[last], w.on = nil, nil
	r.waiting, r.woken = r.waiting[:last], append(r.woken, w)
	r.anyWoken.Store(true)
}

// WakeOverdue wakes the calls whose time is up.
func (r *Room) WakeOverdue(now time.Duration) {
	r.wakeIf(func(w *Waiter) bool { return w.Until <= now })
}

func (r *Room) wakeIf(match func(*Waiter) bool) {
	for _, w := range slices.Backward(r.waiting) {
		if match(w) {
			w.on.waiters = without(w.on.waiters, w)
			r.wake(w)
		}
	}
}

// WakeAll wakes every call.
func (r *Room) WakeAll() {
	for len(r.waiting) > 0 {
		r.waiting[0].on.fire()
	}
}

// Empty reports whether no call waits.
func (r *Room) Empty() bool { return len(r.waiting) == 0 }

// AnyWoken reports whether Next may have a call. Unlike the other methods, it needs no lock.
func (r *Room) AnyWoken() bool { return r.anyWoken.Load() }

// Next takes out the call that was woken first, or returns nil.
func (r *Room) Next() *Waiter {
	if len(r.woken) == 0 {
		r.anyWoken.Store(false)
		return nil
	}
	w := r.woken[0]
	r.woken = without(r.woken, w)
	return w
}
