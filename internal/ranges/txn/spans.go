package txn

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/ranges/command"
)

// maxSpanLocks bounds the locks that each commit must look through.
const maxSpanLocks = 256

// SpanLocks keeps younger transactions from writing what an older one has scanned, after that has lost
// several times. Any number may lock the same keys. A lock holds up nothing of an older transaction, so none
// wait in a circle, and the oldest gets through (X10).
type SpanLocks struct{ locks []*SpanLock }

// SpanLock is a lock on the keys of one page.
type SpanLock struct {
	Keys span.Span
	// read is set once a page has been, and Keys narrowed to it.
	read bool
	// joined is set if it stands for several pages, and the keys between them.
	joined bool
	// logged is set if it came from the log.
	logged  bool
	owner   Owner
	expires time.Duration
	gone    Signal
}

// Keep narrows the lock to a page that has been read. The owner's scans of one span share a lock, so it keeps the
// pages of the others too.
func (k *SpanLock) Keep(page span.Span) {
	if k.read {
		page = hull(k.Keys, page)
	}
	k.Keys, k.read = page, true
}

func hull(a, b span.Span) span.Span {
	return span.Span{Start: slices.MinFunc([][]byte{a.Start, b.Start}, bytes.Compare), End: slices.MaxFunc([][]byte{a.End, b.End}, bytes.Compare)}
}

// Acquire locks keys. If there are too many locks, the lock that it returns may have been replaced or dropped.
func (l *SpanLocks) Acquire(keys span.Span, o Owner, now time.Duration) *SpanLock {
	var lock *SpanLock
	for _, other := range l.locks {
		if other.owner.ID != o.ID {
			continue
		}
		// A long scan keeps its first pages.
		if other.expires = o.Until(now, o.lockTime()); !other.joined && other.Keys.Equal(keys) {
			lock = other
		}
	}
	if lock == nil {
		lock = &SpanLock{Keys: keys, owner: o, expires: o.Until(now, o.lockTime())}
		l.locks = append(l.locks, lock)
	}
	if len(l.locks) > maxSpanLocks {
		l.makeRoom()
	}
	return lock
}

// makeRoom joins the locks of the owner that has most. Only if each has just one does the youngest lose that.
func (l *SpanLocks) makeRoom() {
	counts := map[uint64]int{}
	for _, k := range l.locks {
		counts[k.owner.ID]++
	}
	chosen := slices.MaxFunc(l.locks, func(a, b *SpanLock) int {
		return cmp.Or(cmp.Compare(counts[a.owner.ID], counts[b.owner.ID]), a.owner.compare(b.owner))
	})
	all := &SpanLock{Keys: chosen.Keys, joined: true, owner: chosen.owner, expires: chosen.expires}
	l.remove(func(k *SpanLock) bool {
		if k.owner.ID != all.owner.ID {
			return false
		}
		all.Keys = hull(all.Keys, k.Keys)
		return true
	})
	if counts[all.owner.ID] > 1 {
		l.locks = append(l.locks, all)
	}
}

// Against returns what a transaction must wait for before it makes the writes, or nil.
func (l *SpanLocks) Against(writes []*command.Version, o Owner, now time.Duration) *Signal {
	for _, k := range l.locks {
		if k.expires > now && k.owner.ID != o.ID && k.owner.compare(o) < 0 && find(writes, k.Keys.Start, k.Keys.End) != nil {
			return &k.gone
		}
	}
	return nil
}

// Release gives up all of an owner's locks, and removes the expired ones.
func (l *SpanLocks) Release(owner uint64, now time.Duration) {
	l.remove(func(k *SpanLock) bool { return k.owner.ID == owner || k.expires <= now })
}

// narrow keeps the locks that reach into some bounds, and returns copies of those that reach beyond.
func (l *SpanLocks) narrow(bounds span.Span) (moved SpanLocks) {
	l.remove(func(k *SpanLock) bool {
		if !bounds.Covers(k.Keys) {
			moved.locks = append(moved.locks, &SpanLock{Keys: k.Keys, read: k.read, joined: k.joined, owner: k.owner, expires: k.expires})
		}
		return !bounds.Overlaps(k.Keys)
	})
	return moved
}

func (l *SpanLocks) remove(leave func(*SpanLock) bool) {
	l.locks = slices.DeleteFunc(l.locks, func(k *SpanLock) bool {
		leaves := leave(k)
		if leaves {
			k.gone.fire()
		}
		return leaves
	})
}
