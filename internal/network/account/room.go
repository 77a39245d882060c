package account

import (
	"container/list"
	"sync/atomic"
)

const (
	// An account may hold ownBytes of each kind however full the room is, so small calls are never held up by others' large ones.
	ownBytes = 32 << 10
	// One that holds greed times what is still free gets no more. So each leaves some to the next, and one alone can use four fifths.
	greed = 4
)

// room is the bytes of one kind that the accounts of one standing share. The book's lock guards it.
type room struct {
	book       *Book
	standing   Standing
	kind       Kind
	size, used int64
	full       atomic.Bool
	// queue has the accounts that wait, which take turns. blocked is set if the next lacks free bytes, and nobody may then pass it.
	queue   list.List
	blocked bool
	// refused is set if somebody has been since the last sweep, and sweeping while the next is due.
	refused, sweeping bool
}

type waiter struct {
	hold  *Hold
	bytes int64
	done  chan error
}

func (w *waiter) admit(r *room) {
	w.hold.set(r, w.bytes)
	w.done <- nil
}

func (r *room) add(bytes int64) {
	r.used += bytes
	if full := r.used >= r.size; full != r.full.Load() {
		r.full.Store(full)
	}
}

func (r *room) free() int64 { return r.size - r.used }

func (r *room) greedy(a *Account) bool { return a.held[r.kind] > greed*max(r.free(), 0) }

// largest is the most that is waited for, so that the largest answer need not wait for every other.
func (r *room) largest() int64 { return r.size / 2 }

func (r *room) allows(h *Hold, bytes int64) bool {
	a, more := h.account, bytes-h.bytes
	switch {
	case more <= 0 || a.held[r.kind]+more <= ownBytes:
		return true
	case h.bytes > 0 && h.bytes == r.largest(): // It has waited for all that it can.
		return true
	case r.standing == Peer: // A node that is refused only asks again.
		return !r.overdrawn()
	}
	return !r.blocked && more <= r.free() && !r.greedy(a)
}

// grant admits those that need wait no longer.
func (r *room) grant() {
	r.blocked = false
	for passed := 0; passed < r.queue.Len() && !r.blocked; {
		a := r.queue.Front().Value.(*Account)
		switch w := a.waiters.Front().Value.(*waiter); {
		case w.bytes > r.free():
			r.blocked = true
		case r.greedy(a):
			r.queue.MoveToBack(a.turn)
			passed++
		default:
			w.admit(r)
			a.waiters.Remove(a.waiters.Front())
			r.queue.MoveToBack(a.turn)
			passed = 0
			if a.waiters.Len() == 0 {
				a.leaveQueue()
			}
		}
	}
	if r.queue.Len() > 0 {
		r.sweepSoon()
	}
}

// Full reports whether the answers of the account's standing have used up their room. It takes no lock.
func (a *Account) Full() bool { return a.room(Answer).full.Load() }
