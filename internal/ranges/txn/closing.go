package txn

import (
	"slices"
	"time"
)

// A handoff carries no queue of commits, and on a hot key each has read the one before, so nearly all of them would fail. Nor does
// it carry a lock's waiters, and the lock goes to whoever reaches the next holder first. A holder with either
// therefore closes before it hands off: it grants no more locks, and lets the commits finish that are under way.

const (
	// closingTime bounds that wait.
	closingTime = PrepareTime
	// A key stands idle from its closing until the next holder serves. So a lease first stays for some times as long as
	// its commits take, and for as long as its oldest waiter has waited, up to longestStay. Otherwise one that kept moving would serve hardly anybody.
	stayFactor  = 8
	longestStay = time.Second
)

type closing struct {
	// until is when the handoff goes ahead in any case. If none has by then, locks are granted again.
	until time.Duration
	// locks are those that others were waiting for.
	locks []*lock
	// backlog says that one had waited for long. Then all their owners may finish, and not only the early readers.
	backlog bool
	ended   Signal
}

// Close reports whether a handoff may go ahead, and otherwise works towards that. The lease has lasted for held.
func (s *Scheduler) Close(held, now time.Duration) bool {
	c := &s.closing
	inUse := func(k *lock) bool {
		return (k.owner.Early || c.backlog) && s.Locks.current(k.key, now) == k || c.backlog && s.Queue.Writer(k.key, now) != nil
	}
	if c.until != 0 && now < c.until+closingTime {
		return now >= c.until || !s.Queue.chained() && !slices.ContainsFunc(c.locks, inUse)
	}
	waited := s.Locks.longestWait(now)
	if c.backlog = waited >= LockTime; !c.backlog && !s.Queue.chained() && !slices.ContainsFunc(s.Locks.awaited, inUse) {
		return true
	}
	if held >= min(max(stayFactor*max(s.lastTurn, s.Queue.preparingFor(now)), waited), longestStay) {
		c.until, c.locks = now+closingTime, s.Locks.awaited
		s.Locks.dismiss()
	}
	return false
}

// Closed returns a signal to wait for if an owner may not ask for a lock. One that has some already may finish.
func (s *Scheduler) Closed(key []byte, o Owner, now time.Duration) *Signal {
	if now >= s.closing.until || o.Claim.GetSeveral() {
		return nil
	}
	if owner, locked := s.Locks.OwnerOf(key, now); locked && owner.ID == o.ID {
		return nil
	}
	return &s.closing.ended
}

func (c *closing) expire(now time.Duration) {
	if now >= c.until {
		c.locks = nil
		c.ended.fire()
	}
}

// longestWait returns the most that any lock's waiter has waited, here or elsewhere.
func (l *Locks) longestWait(now time.Duration) (longest time.Duration) {
	for _, k := range l.awaited {
		for _, w := range k.waiters {
			if w.expires > now {
				longest = max(longest, now-w.came)
			}
		}
	}
	return longest
}

// chained reports whether a queued commit may have built on another.
func (q *Queue) chained() bool {
	return slices.ContainsFunc(q.arrived, func(c *Queued) bool { return c.Origin.key != nil && q.Len(c.Origin.key) > 1 })
}

// preparingFor returns for how long the first commit has been with its coordinator.
func (q *Queue) preparingFor(now time.Duration) time.Duration {
	if q.Empty() || !q.arrived[0].Preparing {
		return 0
	}
	return now - q.arrived[0].Prepared
}
