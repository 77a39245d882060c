package txn

import (
	"bytes"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

const (
	// PrepareTime is how long a commit across ranges may keep others waiting while its parts are prepared, unless
	// its locks would last longer.
	PrepareTime = 5 * LockTime
	// forgetTime is how much longer a commit stays in the queue if nobody waits behind it.
	forgetTime = 5 * time.Second
)

// Queue orders the commits that have come to their anchor and given up their locks, but cannot be proposed
// yet: those whose other ranges are preparing, and those that came later for the same keys. A commit waits
// only for earlier ones. An early read sees the last one's write, unless that is unproven.
//
// The queue predicts and decides nothing. Each commit is evaluated in full when it leaves, so one that is
// lost, or out of place, costs others a retry at most.
type Queue struct {
	byKey, byID index[*Queued]
	// arrived has them all, the earliest first.
	arrived []*Queued
	sweep   time.Duration
	// chain is as in [Queue.Chain], or zero if nobody has been told since the last failure.
	chain uint64
}

// Queued is a commit in a Queue.
type Queued struct {
	ID *wire.TxnID
	// Since is when its transaction began.
	Since hlc.Timestamp
	// Keys are those on which it keeps its place.
	Keys [][]byte
	// Writes are what it is expected to write in this range.
	Writes []*command.Version
	// Doubtful says that it is expected to fail instead.
	Doubtful bool
	// Unproven says that no state is known in which it makes those writes, so no early read sees them (X8).
	Unproven bool
	// Inherits says that its proof comes from the commit that it built on, and Assumes that it has untried adds which rest on that.
	Inherits, Assumes bool
	// Adds are the counters that it may share.
	Adds  [][]byte
	Proof Proof
	// Spoilable says that it has read something, and so can be made to conflict.
	Spoilable bool
	// Crosses says that it has parts in other ranges, Blind that those read nothing, and Preparing that
	// its coordinator has begun.
	Crosses, Blind, Preparing bool
	Parts                     Footprint
	Origin                    Origin
	// Expires is the monotonic time from which others need not wait for it.
	Expires time.Duration
	// Leaves, if not zero, is when its call is sent back. It keeps its place until it expires, but since its caller
	// may have gone, it may count as absent meanwhile.
	Leaves time.Duration
	// Prepared is when its coordinator began.
	Prepared time.Duration

	gone Signal
}

// Gone returns a signal for when the commit leaves its queue.
func (c *Queued) Gone() *Signal { return &c.gone }

// Prepare notes that the commit goes to its coordinator.
func (c *Queued) Prepare(o Owner, now time.Duration) {
	c.Preparing, c.Prepared, c.Expires, c.Leaves = true, now, now+max(PrepareTime, o.lockTime()), 0
}

// absent reports whether later commits may pass this one. They wait for the return of a link of a chain, without which they would fail.
func (c *Queued) absent(now time.Duration) bool {
	return c.Leaves != 0 && c.Leaves <= now && (c.Origin.key == nil || c.Doubtful)
}

// Empty reports whether no commit is queued.
func (q *Queue) Empty() bool { return q.byID.size == 0 }

// Find returns a transaction's commit, or nil.
func (q *Queue) Find(id *wire.TxnID) *Queued {
	if q.Empty() {
		return nil
	}
	for _, c := range q.byID.find(idHash(id)) {
		if sameID(c.ID, id) {
			return c
		}
	}
	return nil
}

// Add puts a commit behind all others.
func (q *Queue) Add(c *Queued) {
	q.byID.add(idHash(c.ID), c)
	q.arrived = append(q.arrived, c)
	for _, key := range c.Keys {
		q.byKey.add(hashOf(key), c)
	}
}

// Remove takes a commit out. If it did not do as expected, those behind it are expected to fail, so that
// nobody builds on them any further.
func (q *Queue) Remove(c *Queued, proposed bool) {
	if proposed == c.Doubtful {
		q.chain = 0
		q.doubtBehind(c)
	}
	q.byID.remove(idHash(c.ID), c)
	q.arrived = without(q.arrived, c)
	if !q.byKey.drop(c) {
		for _, key := range c.Keys {
			q.byKey.remove(hashOf(key), c)
		}
	}
	c.gone.fire()
}

func (q *Queue) doubtBehind(c *Queued) {
	for _, key := range c.Keys {
		line := q.byKey.findKey(key)
		q.doubt(line[slices.Index(line, c)+1:])
	}
}

func (q *Queue) doubt(commits []*Queued) {
	for _, c := range commits {
		if !c.Doubtful {
			c.Doubtful, q.chain = true, 0
			q.doubtBehind(c)
		}
	}
}

// Overtake notes writes that go ahead without having been queued.
func (q *Queue) Overtake(writes []*command.Version) {
	for i := 0; i < len(writes) && !q.Empty(); i++ {
		q.doubt(q.byKey.findKey(writes[i].Key))
	}
}

// Ahead returns a commit that must leave before c may be proposed, or nil.
func (q *Queue) Ahead(c *Queued, now time.Duration) *Queued {
	return q.ahead(c, now, func(*Queued) bool { return true })
}

// AheadOfPrepares returns a commit that must leave before c's parts are prepared, or nil. They might otherwise
// lock keys that the earlier one needs. Blind writes under one anchor do not lock each other out.
func (q *Queue) AheadOfPrepares(c *Queued, now time.Duration) *Queued {
	return q.ahead(c, now, func(earlier *Queued) bool {
		shares := earlier.Blind && c.Blind && bytes.Equal(earlier.ID.Anchor, c.ID.Anchor)
		return earlier.Crosses && !shares && !earlier.Parts.apart(c.Parts)
	})
}

func (q *Queue) ahead(c *Queued, now time.Duration, counts func(*Queued) bool) *Queued {
	var passed []*Queued
	present := func(earlier *Queued) bool {
		matters := counts(earlier)
		if matters && earlier.absent(now) {
			passed = append(passed, earlier)
			return false
		}
		return matters
	}
	for _, key := range c.Keys {
		if earlier := q.last(key, c, now, present); earlier != nil {
			return earlier
		}
	}
	for _, earlier := range passed {
		if q.Find(earlier.ID) == earlier {
			q.Remove(earlier, false)
		}
	}
	return nil
}

// last returns the last commit on key that counts, among those before c or, if that is nil, among all. It
// removes the expired ones that it would have returned.
func (q *Queue) last(key []byte, c *Queued, now time.Duration, counts func(*Queued) bool) *Queued {
	for {
		line := q.byKey.findKey(key)
		i := len(line) - 1
		if c != nil {
			i = slices.Index(line, c) - 1
		}
		for i >= 0 && !counts(line[i]) {
			i--
		}
		switch {
		case i < 0:
			return nil
		case line[i].Expires > now:
			return line[i]
		}
		q.Remove(line[i], false)
	}
}

// Writer returns the last commit that may write key, or nil.
func (q *Queue) Writer(key []byte, now time.Duration) *Queued {
	return q.last(key, nil, now, func(c *Queued) bool { return find(c.Writes, key, nil) != nil })
}

// Newest returns the version that key is expected to have once the queue is through, or nil if that leaves
// it as it is.
func (q *Queue) Newest(key []byte, now time.Duration) *wire.Row {
	c := q.expectedWriter(key, now)
	if c == nil {
		return nil
	}
	return rowOf(find(c.Writes, key, nil), 0)
}

// expectedWriter returns the last commit that is expected to write key, or nil.
func (q *Queue) expectedWriter(key []byte, now time.Duration) *Queued {
	return q.last(key, nil, now, func(c *Queued) bool { return !c.Doubtful && find(c.Writes, key, nil) != nil })
}

// Len returns how many commits have a place on key.
func (q *Queue) Len(key []byte) int { return len(q.byKey.findKey(key)) }

// Sweep removes, at most once a second, the commits that expired long ago.
func (q *Queue) Sweep(now time.Duration) {
	if now >= q.sweep && !q.Empty() {
		q.sweep = now + time.Second
		q.removeAll(func(c *Queued) bool { return c.Expires+forgetTime <= now })
	}
}

// expire wakes those who wait for a commit that is absent or has expired.
func (q *Queue) expire(now time.Duration) {
	q.removeAll(func(c *Queued) bool {
		if c.absent(now) {
			c.gone.fire()
		}
		return c.Expires <= now && c.gone.awaited()
	})
}

// WriterIn returns a commit that may write some of the keys, or nil.
func (q *Queue) WriterIn(keys span.Span, now time.Duration) *Queued {
	for _, c := range q.arrived {
		if c.Expires > now && find(c.Writes, keys.Start, keys.End) != nil {
			return c
		}
	}
	return nil
}

// Clear wakes all waiters and forgets every commit.
func (q *Queue) Clear() { q.removeAll(func(*Queued) bool { return true }) }

func (q *Queue) removeAll(leave func(*Queued) bool) {
	for _, c := range slices.Clone(q.arrived) {
		if leave(c) {
			q.Remove(c, false)
		}
	}
}
