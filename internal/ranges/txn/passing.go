package txn

import (
	"slices"
	"time"
)

// A replay that climbs waits until all the key's commits are decided, and then keeps the key for two rounds of replication.
// One that reads early builds on those commits, and keeps it for two round trips. So the first lets the second pass, within
// bounds (X10). Otherwise a key that is the hottest for some and a step on the way for others would mostly stand empty.

const (
	// maxPasses is how many may pass before the next one that climbs is served.
	maxPasses = 16
	// A lock that is taken away counts as this many, since its owner's wait for the key's commits begins anew.
	passesPerTaking = 4
	// overdueTime is far longer than anybody waits at a key that keeps up with its load.
	overdueTime = 5 * LockTime
)

// passer returns the waiter that gets the lock when it is the turn of next. Behind another that climbs, there
// is nothing to build on.
func (k *lock) passer(next *waiter, now time.Duration) *waiter {
	if !next.setsOut() || k.owner.Climbs || k.passes >= maxPasses {
		return next
	}
	i := slices.IndexFunc(k.waiters, func(w *waiter) bool { return w.Early && k.timely(w, now) && !next.farOlder(w.Owner) })
	if i < 0 {
		return next
	}
	k.passes++
	return k.waiters[i]
}

// farOlder reports whether an owner may no longer be passed by another. The count of passes bounds only one wait,
// and a replay may queue dozens of times.
func (o Owner) farOlder(other Owner) bool {
	return time.Duration(other.Claim.GetSince()-o.Claim.GetSince()) > overdueTime
}

// overdueWrite returns a lone write that has waited for long, or nil. It is proposed as soon as it has the lock, so it takes
// nothing from those that it passes, whereas each of them would cost it round trips.
func (k *lock) overdueWrite(now time.Duration) *waiter {
	i := slices.IndexFunc(k.waiters, func(w *waiter) bool { return w.LoneWrite && now > w.came+overdueTime && k.timely(w, now) })
	if i < 0 || k.writesAhead == maxPasses {
		k.writesAhead = 0
		return nil
	}
	k.writesAhead++
	return k.waiters[i]
}

// setsOut reports whether the owner wants the first of several locks.
func (o Owner) setsOut() bool { return o.Climbs && o.Holds == 0 }

// letsPass reports whether the lock goes from its owner, who keeps nothing else from anybody, to one that does.
func (k *lock) letsPass(o Owner) bool {
	return k.idle && k.owner.setsOut() && o.Early && o.Holds != 0 && k.passes < maxPasses && !k.owner.farOlder(o)
}

// noteRead notes whether the read of a lock's owner has been served, or waits for the key's commits.
func (l *Locks) noteRead(key []byte, served bool) {
	if k := l.find(key); k != nil {
		k.idle = !served
		if served && k.owner.Climbs {
			k.passes = 0
		}
	}
}
