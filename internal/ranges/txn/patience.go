package txn

import (
	"cmp"
	"slices"
	"time"
)

// This file says who gets a lock whose queue is longer than its callers' patience (P10).

// quitMemory is how long one caller's patience is taken to be that of the others.
const quitMemory = time.Second

// NoteQuit notes that a caller has gone away from a key's lock after some time.
func (l *Locks) NoteQuit(key []byte, waited, now time.Duration) {
	if k := l.find(key); k != nil && waited > 0 {
		k.quit, k.patience, k.utmost = now, waited, max(waited, k.utmost-(now-k.quit))
	}
}

// deadline returns when a waiter is expected to give up, or zero. Callers that cancel, as all do over HTTP, state no
// such time. One that has outlasted them all is shown to be more patient, so none starves by it.
func (k *lock) deadline(w *waiter, now time.Duration) time.Duration {
	guess := w.came + k.patience
	if k.patience == 0 || now > k.quit+quitMemory || now > w.came+k.utmost*5/4 {
		return w.Deadline
	}
	return min(guess, cmp.Or(w.Deadline, guess))
}

func (k *lock) timely(w *waiter, now time.Duration) bool {
	return w.expires > now && !k.turns.TooLate(w.came, k.deadline(w, now), now)
}

// next picks the oldest waiter, unless its time is nearly up. The oldest of the others would then be too late at its
// next lock or at its commit, so it prefers one that has half its time left.
func (k *lock) next(now time.Duration) *waiter {
	if w := k.pressing(now); w != nil {
		return w
	}
	i := slices.IndexFunc(k.waiters, func(w *waiter) bool { return k.timely(w, now) })
	if i < 0 {
		return k.leastLate(now)
	}
	if i == 0 {
		return k.waiters[0]
	}
	ample := func(w *waiter) bool {
		deadline := k.deadline(w, now)
		return k.timely(w, now) && (deadline == 0 || deadline-now >= now-w.came)
	}
	return k.waiters[i+max(0, slices.IndexFunc(k.waiters[i:], ample))]
}

// leastLate returns the waiter with the most time left. If all are nearly out of time, each in turn would otherwise get the lock
// at its last moment, and none would finish.
func (k *lock) leastLate(now time.Duration) *waiter {
	best := k.waiters[0]
	for _, w := range k.waiters {
		if w.expires > now && k.deadline(w, now) > k.deadline(best, now) {
			best = w
		}
	}
	return best
}
