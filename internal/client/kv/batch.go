package kv

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
)

const (
	// A batch keeps other clients from the key for so many commits, and begins none after batchTime.
	maxBatch  = 64
	batchTime = 5 * time.Millisecond
	// A batch looks this often whether a transaction is stuck with the lock. Those behind it then ask for it alone.
	batchPatience = 100 * time.Millisecond
)

var lockHandedOver = probe.New("lock_handed_over_in_client")

// batches has one client's transactions that begin with the same key take their turns back to back. The first
// asks for the lock, and each hands it to the next together with what it wrote, so that a turn costs no round
// trip. It does no I/O.
type batches struct {
	mu    sync.Mutex
	byKey map[string]*batch
}

// batch belongs to the transaction whose turn it is. batches.mu guards all but its key.
type batch struct {
	key []byte
	// The holder read the key after readAfter, so its answer is fresh for every transaction that came before
	// then (P5). Only those join the batch, and none once it is past until, which is zero while the lock is asked for.
	readAfter, until time.Time
	waiting          []*waiter
	// watched says that a look is due. One timer serves all waiters, of which there may be tens of thousands.
	watched bool
	// turns counts its times from born.
	born  time.Time
	turns admission.Turns
}

type waiter struct {
	came time.Time
	// deadline counts from the batch's birth, or is zero.
	deadline time.Duration
	turn     chan *handover
	guest    *guest
}

// handover is what a transaction gets from the one before it.
type handover struct {
	write     *wire.Write
	source    *wire.Source
	counters  [][]byte
	lockOwner uint64
	since     hlc.Timestamp
	position  uint32
	urgent    bool
	company   *company
}

// turnedAway is what a guest gets, in place of a turn, if one of its keys was busy.
var turnedAway = &handover{}

// disbanded is what the waiters of a stuck batch get.
var disbanded = &handover{}

// join waits for the caller's turn. Without a handover it must ask for the lock itself, and without a batch it
// is on its own.
func (bs *batches) join(ctx context.Context, key []byte, as *guest) (*batch, *handover) {
	bs.mu.Lock()
	b := bs.byKey[string(key)]
	if b == nil {
		if b = (&batch{key: key, born: time.Now()}); bs.byKey == nil {
			bs.byKey = map[string]*batch{}
		}
		bs.byKey[string(key)] = b
		bs.mu.Unlock()
		return b, nil
	}
	w := &waiter{came: time.Now(), turn: make(chan *handover, 1), guest: as}
	if deadline, has := ctx.Deadline(); has {
		w.deadline = deadline.Sub(b.born)
	}
	b.waiting = append(b.waiting, w)
	bs.watch(b)
	bs.mu.Unlock()

	var from *handover
	select {
	case from = <-w.turn:
	case <-ctx.Done():
		from = bs.giveUp(b, w)
	}
	if from == disbanded {
		return nil, nil
	}
	return b, from
}

// giveUp takes a waiter out, unless its turn has just come.
func (bs *batches) giveUp(b *batch, w *waiter) *handover {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	i := slices.Index(b.waiting, w)
	if i < 0 {
		return <-w.turn
	}
	b.remove(i)
	return disbanded
}

// remove moves only the waiters before the ith, since it is those near the front that leave.
func (b *batch) remove(i int) *waiter {
	w := b.waiting[i]
	copy(b.waiting[1:], b.waiting[:i])
	b.waiting = b.waiting[1:]
	return w
}

// guests returns the caller, unless that is nil, and the guests that may get a turn in its batch, if it has one.
func (bs *batches) guests(b *batch, own *guest) (guests []*guest) {
	if own != nil {
		guests = append(guests, own)
	}
	if b == nil {
		return guests
	}
	bs.mu.Lock()
	defer bs.mu.Unlock()
	now := time.Since(b.born)
	for i := 0; i < len(b.waiting) && len(guests) < maxBatch; i++ {
		if w := b.waiting[i]; w.guest != nil && !b.turns.TooLate(w.came.Sub(b.born), w.deadline, now) {
			guests = append(guests, w.guest)
		}
	}
	return guests
}

// turnAway ends the wait of some guests.
func (bs *batches) turnAway(b *batch, guests []*guest) {
	if len(guests) == 0 {
		return
	}
	bs.mu.Lock()
	defer bs.mu.Unlock()
	b.waiting = slices.DeleteFunc(b.waiting, func(w *waiter) bool {
		away := slices.Contains(guests, w.guest)
		if away {
			w.turn <- turnedAway
		}
		return away
	})
}

// watch sees to it that a batch is disbanded if a transaction keeps the lock for long. Waiting for the holder is no reason to leave a batch:
// each that left would cost a round trip, so that all later ones waited as long and left too (P10).
func (bs *batches) watch(b *batch) {
	if b.watched || len(b.waiting) == 0 {
		return
	}
	b.watched = true
	time.AfterFunc(batchPatience, func() {
		bs.mu.Lock()
		defer bs.mu.Unlock()
		if !b.until.IsZero() && time.Since(b.until) > batchPatience/2 {
			for _, w := range b.waiting {
				w.turn <- disbanded
			}
			b.waiting = nil
		}
		b.watched = false
		bs.watch(b)
	})
}

// granted notes that the holder has given the batch the lock, after keeping the request for some time.
func (bs *batches) granted(b *batch, asked time.Time, queued time.Duration) {
	const slack = 32 // for monotonic clocks, whose rates may differ by 2% (P5)
	bs.mu.Lock()
	defer bs.mu.Unlock()
	b.readAfter, b.until = asked.Add(queued-queued/slack), time.Now().Add(batchTime)
}

// crowded reports whether several transactions wait behind the caller.
func (bs *batches) crowded(b *batch) bool {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	return len(b.waiting) > 1
}

// next takes out the waiter whose turn it is: the first, but for those whose time is nearly up. Guests that are not of
// the company come after it.
func (b *batch) next(c *company) *waiter {
	now := time.Since(b.born)
	b.turns.End(now)
	b.turns.Begin(now)
	i := max(0, slices.IndexFunc(b.waiting, func(w *waiter) bool { return !b.turns.TooLate(w.came.Sub(b.born), w.deadline, now) }))
	if !c.admits(b.waiting[i].guest) && c != nil && len(c.guests) > 0 {
		i = max(i, slices.IndexFunc(b.waiting, func(w *waiter) bool { return c.guests[w.guest] != nil }))
	}
	return b.remove(i)
}

// leave ends the caller's turn, and reports whether the next transaction took the handover, which may be nil.
func (bs *batches) leave(b *batch, offered *handover) (taken bool) {
	bs.mu.Lock()
	defer bs.mu.Unlock()
	if len(b.waiting) == 0 {
		delete(bs.byKey, string(b.key))
		return false
	}
	var company *company
	if offered != nil {
		company = offered.company
	}
	next := b.next(company)
	if offered != nil && offered.position < maxBatch && next.came.Before(b.readAfter) && time.Now().Before(b.until) && company.admits(next.guest) {
		lockHandedOver.Hit()
		next.turn <- offered
		return true
	}
	b.until = time.Time{}
	next.turn <- nil
	return false
}
