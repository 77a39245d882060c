package txn

import (
	"slices"
	"time"
)

// LockTime is how long an owner may keep others waiting, and how long a waiter keeps its place
// without asking again. It also ends any circle of waiters.
const LockTime = 100 * time.Millisecond

const (
	// commitTime is how long an owner may keep them waiting once its commit across ranges has begun.
	commitTime = 5 * LockTime
	// maxQueue is about half a second of turns.
	maxQueue = 512
	// A key is hot once this many wait behind its lock's owner. Its turns then skip all batching, which
	// costs a sync and several packets each. A shorter queue is soon gone without that.
	hotWaiters = 2
)

// Locks queues transactions that mean to write a key they read, so that they take turns instead of
// conflicting. Commits never consult it, so losing a lock costs a retry at most.
type Locks struct {
	queues map[string][]*turn
	// sweep is when to look for locks that were never released.
	sweep time.Duration
	// contended says that a hot key's lock has passed on.
	contended bool
}

// turn is a place in a queue. The first one has the lock.
type turn struct {
	owner   uint64
	expires time.Duration
	granted chan struct{}
}

// Acquire takes the lock on key at the monotonic time now, and returns nil. If it is taken, Acquire
// queues the owner and returns a channel that is closed at its turn; it must ask again within
// LockTime.
func (l *Locks) Acquire(key []byte, owner uint64, now time.Duration) <-chan struct{} {
	if now >= l.sweep {
		l.expire(now)
	}
	queue := l.drop(string(key), now, func(t *turn) bool { return t.owner != owner && t.expires <= now })
	i := slices.IndexFunc(queue, func(t *turn) bool { return t.owner == owner })
	if i < 0 {
		i, queue = len(queue), append(queue, &turn{owner: owner})
		if l.queues == nil {
			l.queues = map[string][]*turn{}
		}
		l.queues[string(key)] = queue
	}
	queue[i].expires = now + LockTime
	if i > 0 && queue[i].granted == nil {
		queue[i].granted = make(chan struct{})
	}
	return queue[i].granted
}

// Committing lets an owner keep its lock while its other ranges prepare. If the lock passed on meanwhile, the
// next owner's commit would overtake this one, and under load every later attempt too.
func (l *Locks) Committing(key []byte, owner uint64, now time.Duration) {
	if queue := l.queues[string(key)]; len(queue) > 0 && queue[0].owner == owner {
		queue[0].expires = now + commitTime
	}
}

// Release takes the owner out of the key's queue.
func (l *Locks) Release(key []byte, owner uint64, now time.Duration) {
	if _, locked := l.queues[string(key)]; locked {
		l.drop(string(key), now, func(t *turn) bool { return t.owner == owner })
	}
}

func (l *Locks) expire(now time.Duration) {
	l.sweep = now + time.Second
	for key := range l.queues {
		l.drop(key, now, func(t *turn) bool { return t.expires <= now })
	}
}

// Hot reports whether so many wait for key's lock that its owner should hurry.
func (l *Locks) Hot(key []byte) bool { return len(l.queues[string(key)]) > hotWaiters }

// Contended reports whether a hot key's lock has passed on since the last call.
func (l *Locks) Contended() (contended bool) {
	contended, l.contended = l.contended, false
	return contended
}

// Crowded reports whether so many queue for key that a new owner should be turned away.
func (l *Locks) Crowded(key []byte, owner uint64) bool {
	queue := l.queues[string(key)]
	return len(queue) >= maxQueue && !slices.ContainsFunc(queue, func(t *turn) bool { return t.owner == owner })
}

// Clear wakes all waiters and forgets every lock.
func (l *Locks) Clear() {
	for _, queue := range l.queues {
		for _, t := range queue {
			t.wake()
		}
	}
	l.queues = nil
}

func (l *Locks) drop(key string, now time.Duration, leave func(*turn) bool) []*turn {
	queue := slices.DeleteFunc(l.queues[key], leave)
	if len(queue) == 0 {
		delete(l.queues, key)
		return nil
	}
	if first := queue[0]; first.granted != nil {
		l.contended = l.contended || len(queue) >= hotWaiters
		first.wake()
		first.expires = now + LockTime
	}
	l.queues[key] = queue
	return queue
}

func (t *turn) wake() {
	if t.granted != nil {
		close(t.granted)
		t.granted = nil
	}
}
