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
	queues map[string]queue
	// sweep is when to look for locks that were never released.
	sweep time.Duration
	// contended says that a hot key's lock has passed on.
	contended bool
}

// queue is a key's turns. The first has the lock. Hundreds may each ask again several times a second, so
// asking passes over them once, in one piece of memory, and a turn that has expired is dropped only at the front.
type queue []turn

func (q queue) find(owner uint64) int {
	for i := range q {
		if q[i].owner == owner {
			return i
		}
	}
	return -1
}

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
	before := l.queues[string(key)]
	q, i := before, before.find(owner)
	if i < 0 {
		i, q = len(q), append(q, turn{owner: owner})
	}
	t := &q[i]
	t.expires = now + LockTime
	if i > 0 && t.granted == nil {
		t.granted = make(chan struct{})
	}
	if rest := l.advance(q, now); len(q) != len(before) || len(rest) != len(q) {
		l.put(string(key), rest)
	}
	return t.granted
}

// Committing lets an owner keep its lock while its other ranges prepare. If the lock passed on meanwhile, the
// next owner's commit would overtake this one, and under load every later attempt too.
func (l *Locks) Committing(key []byte, owner uint64, now time.Duration) {
	if q := l.queues[string(key)]; len(q) > 0 && q[0].owner == owner {
		q[0].expires = now + commitTime
	}
}

// Release takes the owner out of the key's queue.
func (l *Locks) Release(key []byte, owner uint64, now time.Duration) {
	q := l.queues[string(key)]
	switch i := q.find(owner); {
	case i == 0:
		l.put(string(key), l.advance(q[1:], now))
	case i > 0:
		l.put(string(key), slices.Delete(q, i, i+1))
	}
}

func (l *Locks) expire(now time.Duration) {
	l.sweep = now + time.Second
	for key, q := range l.queues {
		l.put(key, l.advance(q, now))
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
	q := l.queues[string(key)]
	return len(q) >= maxQueue && q.find(owner) < 0
}

// Clear wakes all waiters and forgets every lock.
func (l *Locks) Clear() {
	for _, q := range l.queues {
		for i := range q {
			q[i].wake()
		}
	}
	l.queues = nil
}

// advance drops the expired turns at a queue's front, and gives the lock to the one that is then first.
func (l *Locks) advance(q queue, now time.Duration) queue {
	for len(q) > 0 && q[0].expires <= now {
		q = q[1:]
	}
	if len(q) > 0 && q[0].granted != nil {
		l.contended = l.contended || len(q) >= hotWaiters
		q[0].wake()
		q[0].expires = now + LockTime
	}
	return q
}

func (l *Locks) put(key string, q queue) {
	if l.queues == nil {
		l.queues = map[string]queue{}
	}
	if len(q) == 0 {
		delete(l.queues, key)
	} else {
		l.queues[key] = q
	}
}

func (t *turn) wake() {
	if t.granted != nil {
		close(t.granted)
		t.granted = nil
	}
}
