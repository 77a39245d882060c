package txn

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// A handoff carries the locks of the oldest few owners. Those of one that has more than carriedSpans become a single
// lock on all from the first to the last, so that the command stays small.
const (
	carriedOwners = 4
	carriedSpans  = 32
	// carriedAfter is how many conflicts show that an owner's runs may be longer than the lease stays.
	carriedAfter = 2
	// staleAfter is the age at which locks from the log are dropped. A replica that was copied may have missed their end.
	staleAfter = time.Minute
)

// Handover has the locks on the keys that a split or a new lease has moved. Its times are those of one store.
type Handover struct {
	locks Locks
	spans SpanLocks
	// stale is when to drop them, or zero.
	stale time.Duration
	// split is when a split moved them, or zero.
	split time.Duration
	// logged is set if they came from this range's log.
	logged *command.Locks
}

// Reshape wakes all waiters, and forgets all but the intents and the locks. It gives up the locks beyond the range's new bounds.
func (s *Scheduler) Reshape(bounds span.Span, now time.Duration) *Handover {
	moved := &Handover{locks: s.Locks.narrow(bounds), spans: s.Spans.narrow(bounds), split: now}
	s.restart()
	return moved
}

// Inherit is for a scheduler that has not been used yet. Nobody could renew locks while the range had no holder. So those that
// came without their time begin now, and renewed ones have what they had left at a split.
func (s *Scheduler) Inherit(h *Handover, now time.Duration) {
	if h.stale != 0 && h.stale <= now {
		return
	}
	s.Locks, s.Spans = h.locks, h.spans
	for _, k := range s.Locks.locks.all() {
		s.Locks.takeUpRenewal(k)
		k.expires = h.resumed(k.owner, k.expires, now)
	}
	for _, k := range s.Spans.locks {
		k.expires = cmp.Or(h.resumed(k.owner, k.expires, now), now+k.owner.lockTime())
	}
}

// resumed returns when a lock expires, now that its range has a holder again.
func (h *Handover) resumed(o Owner, expires, now time.Duration) time.Duration {
	if h.split == 0 || !o.renews || expires <= h.split {
		return expires
	}
	return o.Until(now, expires-h.split)
}

// Noted returns a copy of the locks that came from the log, for the range that a split makes. h may be nil.
func (h *Handover) Noted() *Handover {
	if h == nil {
		return nil
	}
	noted := &Handover{stale: h.stale}
	for _, k := range h.spans.locks {
		noted.spans.locks = append(noted.spans.locks, &SpanLock{Keys: k.Keys, joined: true, owner: k.owner, expires: k.expires})
	}
	return noted
}

// Outlasting returns what a replica keeps once the range has a new lease: a copy of the locks that came from the log, or nil.
// That lease may lapse too before any renewal reaches its holder. h may be nil.
func (h *Handover) Outlasting() *Handover {
	if h == nil || len(h.logged.GetHeld()) == 0 {
		return nil
	}
	return Received(h.logged, h.stale-staleAfter)
}

// HasInherited reports whether a lock that came from the log still holds.
func (s *Scheduler) HasInherited(now time.Duration) bool {
	return slices.ContainsFunc(s.Spans.locks, func(k *SpanLock) bool { return k.logged && k.expires > now })
}

// held is what one owner has locked.
type held struct {
	owner Owner
	spans []*wire.Span
	count int
	// expires is when the last of them ends.
	expires time.Duration
	// first and last are the locks' least and greatest bounds. The last one counts as locked if it is a key.
	first, last []byte
	lastIsKey   bool
}

// add takes a span or, without an end, a key.
func (h *held) add(start, end []byte) {
	h.count++
	if h.count <= carriedSpans {
		h.spans = append(h.spans, &wire.Span{Start: start, End: end})
	}
	if h.count == 1 || bytes.Compare(start, h.first) < 0 {
		h.first = start
	}
	if len(end) == 0 && bytes.Compare(start, h.last) >= 0 {
		h.last, h.lastIsKey = start, true
	} else if bytes.Compare(end, h.last) > 0 {
		h.last, h.lastIsKey = end, false
	}
}

func (h *held) summary() *command.HeldLocks {
	spans := h.spans
	if h.count > carriedSpans {
		all := &wire.Span{Start: h.first, End: h.last}
		if h.lastIsKey {
			all.End = span.Next(h.last)
		}
		spans = []*wire.Span{all}
	}
	return &command.HeldLocks{Owner: h.owner.ID, Since: h.owner.Claim.GetSince(), Conflicts: h.owner.Claim.GetConflicts(), Spans: spans}
}

// Carried returns the locks that go with a handoff, or nil: those that are being renewed, or whose owners keep losing.
// Each of their runs might meet a handoff, and none get through (X10). timed says that the next holder can be told how
// long they have left.
func (s *Scheduler) Carried(now time.Duration, timed bool) *command.Locks {
	owners := map[uint64]*held{}
	add := func(o *Owner, expires time.Duration, start, end []byte) {
		if struggles := timed && o.Claim.GetConflicts() >= carriedAfter; !o.renews && !struggles || expires <= now {
			return
		}
		h := owners[o.ID]
		if h == nil {
			h = &held{owner: *o}
			owners[o.ID] = h
		}
		h.add(start, end)
		h.expires = max(h.expires, expires)
	}
	for _, k := range s.Locks.locks.all() {
		s.Locks.takeUpRenewal(k)
		add(&k.owner, k.expires, k.key, nil)
	}
	for _, k := range s.Spans.locks {
		add(&k.owner, k.expires, k.Keys.Start, k.Keys.End)
	}
	if len(owners) == 0 {
		return nil
	}
	carried := &command.Locks{}
	oldest := slices.SortedFunc(maps.Values(owners), func(a, b *held) int { return a.owner.compare(b.owner) })
	for _, h := range oldest[:min(len(oldest), carriedOwners)] {
		summary := h.summary()
		if timed {
			summary.LeftUs = uint32(max(min(h.expires-now, h.owner.lockTime()).Microseconds(), 1))
		}
		carried.Held = append(carried.Held, summary)
	}
	return carried
}

// Received returns carried locks as locks on spans. A handoff must not renew them, or a dead owner's would never end.
// So those that come without their time go no further, unless their owner renews them here.
func Received(carried *command.Locks, now time.Duration) *Handover {
	h := &Handover{stale: now + staleAfter, logged: carried.CloneVT()} // The command's memory is used again.
	for _, held := range h.logged.GetHeld() {
		o := Owner{ID: held.Owner, Claim: &wire.Claim{Since: held.Since, Conflicts: held.Conflicts}, renews: held.LeftUs != 0}
		var expires time.Duration
		if held.LeftUs != 0 {
			expires = now + time.Duration(held.LeftUs)*time.Microsecond
		}
		for _, keys := range held.Spans {
			lock := &SpanLock{Keys: keys.Span(), joined: true, logged: true, owner: o, expires: expires}
			h.spans.locks = append(h.spans.locks, lock)
		}
	}
	return h
}
