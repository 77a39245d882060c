package txn

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// This file has the order in which replays take locks (X14). An owner that climbs waits only for a lock that ranks above
// all its own, so those form no circle. Nobody else who has a lock waits for such an owner, so they are in no other circle.

const (
	maxHeats = 256
	// maxJumps is how many times in a row a lock may go to a waiter out of turn.
	maxJumps = 3
)

// heats counts, for the keys of one range, how often locking reads have lately met other transactions.
type heats map[uint64]heat

type heat struct {
	count float64
	at    time.Duration
	// shown follows count in steps, so that keys of much the same heat keep their order.
	shown uint32
}

func (h heat) after(met float64, now time.Duration) heat {
	h.count, h.at = h.count*math.Exp(-(now-h.at).Seconds())+met, now
	if shown := float64(h.shown); h.count > shown*3/2 || h.count < shown*2/3 {
		h.shown = uint32(h.count)
	}
	return h
}

// Meet notes that a locking read of key has met another transaction.
func (l *Locks) Meet(key []byte, now time.Duration) {
	if l.heats == nil {
		l.heats = heats{}
	}
	hash := hashOf(key)
	if h, known := l.heats[hash]; known || len(l.heats) < maxHeats {
		l.heats[hash] = h.after(1, now)
	}
}

func (hs heats) of(key []byte, now time.Duration) uint32 {
	if len(hs) == 0 {
		return 0
	}
	if h, known := hs[hashOf(key)]; known {
		return h.after(0, now).shown
	}
	return 0
}

// cooled returns the heats without those of keys that have gone cold.
func (hs heats) cooled(now time.Duration) heats {
	maps.DeleteFunc(hs, func(_ uint64, h heat) bool { return h.after(0, now).count < 1 })
	if len(hs) == 0 {
		return nil
	}
	return hs
}

// Heat returns the heat from which the lock on key has its rank. That changes only with the lock's owner.
func (l *Locks) Heat(key []byte, now time.Duration) uint32 {
	if k := l.find(key); k != nil {
		return k.heat
	}
	return l.heats.of(key, now)
}

// Refuses reports whether an owner would have to wait for the lock on key, and may not. It is then out of the queue.
func (l *Locks) Refuses(key []byte, o Owner, now time.Duration) bool {
	if o.Holds == 0 {
		return false
	}
	k := l.current(key, now)
	if k == nil || k.owner.ID == o.ID || !k.refuses(o) {
		return false
	}
	k.dropWaiter(o)
	return true
}

func (k *lock) refuses(o Owner) bool { return o.Holds != 0 && o.Holds >= wire.Rank(k.key, k.heat) }

// takesFrom reports whether an owner takes a lock from another, rather than wait.
func (o Owner) takesFrom(other Owner) bool {
	switch {
	case o.Holds != 0 || o.Climbs:
		return false
	case other.Climbs:
		return o.Claim.GetSeveral() || o.commits
	}
	return o.Claim.GetSeveral() && o.compare(other) < 0
}

// rerank follows a change of owner, and wakes the waiters that may not wait for the new one.
func (k *lock) rerank(heat uint32) {
	fell := heat < k.heat
	k.heat = heat
	if !fell && !k.owner.Climbs {
		return
	}
	for _, w := range k.waiters {
		if fell && k.refuses(w.Owner) || k.owner.Climbs && w.takesFrom(k.owner) {
			w.granted.fire()
		}
	}
}

// pressing returns the oldest waiter that should go out of turn because it has other locks, or nil. One that could not yet
// see the key's chain would only hold up this queue too.
func (k *lock) pressing(now time.Duration) *waiter {
	i := slices.IndexFunc(k.waiters, func(w *waiter) bool {
		return w.Claim.GetSeveral() && k.timely(w, now) && w.Newest <= cmp.Or(k.agreesUntil, w.Newest)
	})
	if i < 0 || k.jumps == maxJumps {
		k.jumps = 0
		return nil
	}
	k.jumps++
	return k.waiters[i]
}
