package txn

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// LockTime is how long an owner may keep others waiting in its first run, and how long it keeps its lock or
// its place among the commits after its call has been sent back.
const LockTime = 100 * time.Millisecond

const (
	// A lock lasts twice as long after each conflict of its owner but the first, this many times at most.
	// So a transaction that is slower than LockTime finishes too.
	maxDoublings = 5
	maxWaiters   = 4096
	// A key is hot once this many wait behind its lock's owner. Passing the lock on then skips all batching,
	// which costs several packets each time. A shorter queue is soon gone without that.
	hotWaiters = 2
)

// Owner is a transaction that has or wants a lock.
type Owner struct {
	ID uint64
	// Claim may be nil.
	Claim *wire.Claim
	// Early says that it need not wait for the last owner's commit to be durable.
	Early bool
	// Holds and Climbs are as in [wire.Get].
	Holds  uint64
	Climbs bool
	// Newest is as in [wire.Beside].
	Newest hlc.Timestamp
	// commits says that it wants the lock for a commit, which may have others.
	commits bool
	// LoneWrite says that it is a whole transaction that writes this one key, and looks at none.
	LoneWrite bool
	// Deadline is the monotonic time at which its caller gives up, or zero.
	Deadline time.Duration
	// Leaves is when its call is sent back, if that is still waiting.
	Leaves time.Duration
	// Waited is how much of its caller's patience was gone when its call came.
	Waited time.Duration
	// renews says that the lock which has this owner has been renewed, or carried here.
	renews bool
}

// compare puts the older first.
func (o Owner) compare(other Owner) int {
	return cmp.Or(cmp.Compare(o.Claim.GetSince(), other.Claim.GetSince()), cmp.Compare(o.ID, other.ID))
}

// Until returns the time that lies d after now, or the deadline if that comes first.
func (o Owner) Until(now, d time.Duration) time.Duration {
	return min(now+d, cmp.Or(o.Deadline, now+d))
}

// renew has the owner's deadline come no sooner than that of a renewal.
func (o *Owner) renew(deadline time.Duration) {
	o.renews = true
	if deadline == 0 || o.Deadline != 0 && o.Deadline < deadline {
		o.Deadline = deadline
	}
}

// Stays returns until when the owner keeps a place that it has at the time now.
func (o Owner) Stays(now time.Duration) time.Duration { return o.Until(max(now, o.Leaves), LockTime) }

func (o Owner) lockTime() time.Duration {
	return LockTime << min(max(o.Claim.GetConflicts(), 1)-1, maxDoublings)
}

// Locks has transactions that mean to write a key take turns, instead of conflicting. Every commit is
// validated all the same, so losing a lock costs a retry at most.
//
// The oldest waiter goes first, and a transaction keeps its age from run to run, so none starves. One that
// has other locks too waits only for an older owner, and takes the lock from a younger one, so none wait
// in a circle. Replays go by rank instead (X14).
type Locks struct {
	locks index[*lock]
	// renewed has each owner's last renewal since the last sweep. A lock takes it up when it is next looked at.
	renewed map[uint64]renewal
	// awaited has the locks that somebody has waited for, and some that are gone.
	awaited []*lock
	heats   heats
	// sweep is when to look for locks that were never released.
	sweep time.Duration
	// contended says that a hot key's lock has passed to an owner that waits for replication.
	contended bool
}

type renewal struct{ at, deadline time.Duration }

type lock struct {
	key     []byte
	owner   Owner
	expires time.Duration
	// commits counts those that have used the lock and kept it, and kept announces each.
	commits uint32
	kept    Signal
	waiters []*waiter // oldest first
	turns   admission.Turns
	awaited bool
	heat    uint32
	// agreesUntil is what [Scheduler.Agrees] last found.
	agreesUntil hlc.Timestamp
	// basis is the commit that the owner's next one builds on.
	basis basis
	// jumps counts the last owners that came out of turn with other locks, and writesAhead those that did as lone writes.
	jumps, writesAhead uint8
	// passes counts those that have passed one that climbs. idle says that the owner's read waits for the key's commits.
	passes uint8
	idle   bool
	// quit is when a caller last went away, and patience how long it had waited. utmost is about the longest of late.
	quit, patience, utmost time.Duration
}

type waiter struct {
	Owner
	came, expires time.Duration
	granted       Signal
}

func (k *lock) search(o Owner) (int, bool) {
	return slices.BinarySearchFunc(k.waiters, o, func(w *waiter, o Owner) int { return w.compare(o) })
}

// addWaiter returns a signal for an owner's turn.
func (k *lock) addWaiter(o Owner, now time.Duration) *Signal {
	i, found := k.search(o)
	if !found {
		k.waiters = slices.Insert(k.waiters, i, &waiter{Owner: o, came: now - o.Waited})
	}
	// A call that has been sent back may never return. If it does, its age gives it its place again.
	k.waiters[i].expires = o.Until(cmp.Or(o.Leaves, o.Stays(now)), 0)
	return &k.waiters[i].granted
}

func (k *lock) dropWaiter(o Owner) {
	if i, found := k.search(o); found {
		k.waiters[i].granted.fire()
		k.waiters = slices.Delete(k.waiters, i, i+1)
	}
}

func (k *lock) grant(o Owner, expires time.Duration) {
	k.owner, k.expires, k.commits, k.idle = o, expires, o.Claim.GetPosition(), false
	k.kept.fire()
}

func (l *Locks) find(key []byte) *lock {
	for _, k := range l.locks.findKey(key) {
		if bytes.Equal(k.key, key) {
			return k
		}
	}
	return nil
}

// current returns a key's lock, after passing it on if it has expired, or nil.
func (l *Locks) current(key []byte, now time.Duration) *lock {
	k := l.find(key)
	if k == nil {
		return nil
	}
	l.takeUpRenewal(k)
	if k.expires <= now {
		passed := l.pass(k, now)
		if !passed {
			return nil
		}
	}
	return k
}

func (l *Locks) takeUpRenewal(k *lock) {
	if r, renewed := l.renewed[k.owner.ID]; renewed {
		k.owner.renew(r.deadline)
		k.expires = max(k.expires, k.owner.Until(r.at, k.owner.lockTime()))
	}
}

// renew has all of an owner's locks last anew, in a time that does not depend on their number.
func (l *Locks) renew(owner uint64, deadline, now time.Duration) {
	if now >= l.sweep {
		l.expire(now)
	}
	if l.renewed == nil {
		l.renewed = map[uint64]renewal{}
	}
	l.renewed[owner] = renewal{now, deadline}
}

// pass gives a lock to the oldest waiter that is still there, and reports whether there was one. Otherwise
// the lock is gone. Those whose time is nearly up come last.
func (l *Locks) pass(k *lock, now time.Duration) bool {
	k.turns.End(now)
	for len(k.waiters) > 0 {
		next := k.waiters[0]
		if next.expires > now {
			if next = k.overdueWrite(now); next == nil {
				next = k.passer(k.next(now), now)
			}
		}
		k.waiters = without(k.waiters, next)
		next.granted.fire()
		if next.expires > now {
			l.contended = l.contended || !next.Early && len(k.waiters)+1 >= hotWaiters
			k.turns.Begin(now)
			k.grant(next.Owner, next.Until(now, LockTime))
			k.rerank(l.heats.of(k.key, now))
			k.wakeOlder(now)
			return true
		}
	}
	k.kept.fire()
	l.locks.remove(hashOf(k.key), k)
	return false
}

// wakeOlder follows a lock that may have gone out of turn. Its owner could come to wait for an older waiter's other locks (X12).
func (k *lock) wakeOlder(now time.Duration) {
	older, _ := k.search(k.owner)
	for _, w := range k.waiters[:older] {
		if w.commits || w.takesFrom(k.owner) && k.timely(w, now) {
			w.granted.fire()
		}
	}
}

// Acquire takes the lock on key at the monotonic time now, and returns nil. Otherwise it queues the owner,
// and returns a signal for when it should ask again.
func (l *Locks) Acquire(key []byte, o Owner, now time.Duration) *Signal {
	if now >= l.sweep {
		l.expire(now)
	}
	k := l.current(key, now)
	switch {
	case k == nil:
		k = &lock{key: key, heat: l.heats.of(key, now)}
		k.turns.Begin(now)
		l.locks.add(hashOf(key), k)
	case k.owner.ID == o.ID:
		if k.commits < o.Claim.GetPosition() {
			return l.await(k, &k.kept)
		}
	case o.takesFrom(k.owner):
		k.dropWaiter(o)
	case k.letsPass(o):
		k.passes += passesPerTaking
		l.await(k, k.addWaiter(k.owner, now))
		k.dropWaiter(o)
	default:
		return l.await(k, k.addWaiter(o, now))
	}
	k.grant(o, o.Until(now, o.lockTime()))
	k.rerank(k.heat)
	return nil
}

func (l *Locks) await(k *lock, turn *Signal) *Signal {
	if !k.awaited {
		k.awaited, l.awaited = true, append(l.awaited, k)
	}
	return turn
}

// Earlier returns a signal to wait for if commits that use the same lock before this one have yet to come.
func (l *Locks) Earlier(key []byte, o Owner, now time.Duration) *Signal {
	if k := l.current(key, now); k != nil && k.owner.ID == o.ID && k.commits < o.Claim.GetPosition() {
		return l.await(k, &k.kept)
	}
	return nil
}

// Release takes the owner out of the key's queue, unless its claim is to keep the lock for another commit.
func (l *Locks) Release(key []byte, o Owner, now time.Duration) {
	switch k := l.find(key); {
	case k == nil:
	case k.owner.ID != o.ID:
		k.dropWaiter(o)
	case o.Claim.GetKeep() && k.owner.Holds != wire.TopRank: // Only the first lock of a batch passes on.
		k.commits = max(k.commits, o.Claim.Position+1)
		l.Meet(key, now) // The next of the batch sends no read, and the hottest key has the longest batches.
		k.kept.fire()
	default:
		l.pass(k, now)
	}
}

// keep has an owner's lock last for as long as its call may wait here.
func (l *Locks) keep(key []byte, o Owner) {
	if k := l.find(key); k != nil && k.owner.ID == o.ID {
		k.expires = max(k.expires, o.Stays(0))
	}
}

func (l *Locks) keysOf(owner uint64) (keys [][]byte) {
	for _, k := range l.locks.all() {
		if k.owner.ID == owner {
			keys = append(keys, k.key)
		}
	}
	return keys
}

// OwnerOf returns who has the lock on key, if anyone.
func (l *Locks) OwnerOf(key []byte, now time.Duration) (Owner, bool) {
	if k := l.current(key, now); k != nil {
		return k.owner, true
	}
	return Owner{}, false
}

// Outranks reports whether a commit of the other transaction must fail, rather than spoil the run of a lock's
// owner. One without a claim has no way to queue, so it gives way only to an owner that has lost before.
func (o Owner) Outranks(other Owner) bool {
	if other.Claim == nil {
		return o.Claim.GetConflicts() > 0
	}
	return o.compare(other) < 0
}

// expire passes on the locks whose time is up. Those that nobody waits for may be a million, so it looks at them only
// once a second.
func (l *Locks) expire(now time.Duration) {
	l.awaited = slices.DeleteFunc(l.awaited, func(k *lock) bool { return l.current(k.key, now) != k })
	if now < l.sweep {
		return
	}
	l.sweep = now + time.Second
	for _, k := range l.locks.all() {
		l.current(k.key, now)
	}
	l.renewed, l.heats = nil, l.heats.cooled(now)
}

// Empty reports whether no key is locked.
func (l *Locks) Empty() bool { return l.locks.size == 0 }

// Hot reports whether so many wait for key's lock that its owner should hurry.
func (l *Locks) Hot(key []byte) bool {
	k := l.find(key)
	return k != nil && len(k.waiters) >= hotWaiters
}

// Contended reports whether, since the last call, a hot key's lock has passed to an owner that waits for the
// last one's commit to be durable.
func (l *Locks) Contended() (contended bool) {
	contended, l.contended = l.contended, false
	return contended
}

// Crowded reports whether so many queue for key that a new owner should be turned away.
func (l *Locks) Crowded(key []byte, o Owner) bool {
	k := l.find(key)
	if k == nil || len(k.waiters) < maxWaiters || k.owner.ID == o.ID {
		return false
	}
	_, found := k.search(o)
	return !found
}

// dismiss wakes all waiters, who must queue anew.
func (l *Locks) dismiss() {
	for _, k := range l.awaited {
		k.kept.fire()
		for _, w := range k.waiters {
			w.granted.fire()
		}
		k.waiters, k.awaited = nil, false
	}
	l.awaited = nil
}

// narrow dismisses all waiters, and moves out the locks on keys beyond some bounds.
func (l *Locks) narrow(bounds span.Span) Locks {
	l.dismiss()
	moved := Locks{renewed: maps.Clone(l.renewed)}
	for _, k := range l.locks.all() {
		if !bounds.Contains(k.key) {
			hash := hashOf(k.key)
			l.locks.remove(hash, k)
			moved.locks.add(hash, k)
		}
	}
	return moved
}

// Clear wakes all waiters and forgets every lock.
func (l *Locks) Clear() {
	l.dismiss()
	l.locks = index[*lock]{}
}
