// Package permit has the short promises that let followers replace a silent holder long before its support has run out.
//
// A permit says that a store will revoke none of another's leases for some tens of milliseconds. A holder serves only while
// a majority both supports and permits it (L11). Permits are between pairs of stores, take no disk write, and ride in the
// packets that replication sends anyway. One that lapses ends nothing: the next read asks for another.
//
// take.go is the holder's side and give.go the follower's. watch.go decides that a store is silent, on which no safety rests.
// All methods are safe for concurrent use.
package permit

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/ranges/lease"
)

// Config is what a book needs of its store.
type Config struct {
	Self    wire.StoreID
	Clock   *hlc.Clock
	Mono    func() time.Duration
	Support lease.Peers
	Reactor *reactor.Reactor
	// Send sends a note at once by replication's connection, and Spare by another. Both may drop it, and must not block.
	Send, Spare func(to wire.StoreID, note *wire.PermitNote)
	// Revoked must have ended the cover of a range's lease by the time that it returns.
	Revoked func(rangeID, term uint64)
	// Arrived is called after a channel from Arrival has closed.
	Arrived func()
	// Backlog, if set, returns how long the oldest event has waited for the store's loops.
	Backlog func() time.Duration
	// Stuck, if set, reports whether the store's leases should be taken from it though it speaks. Of the book, it may use only Backlog.
	Stuck func() bool
	// Slow, if set, reports whether the store has been found far slower than its peers.
	Slow func() bool
}

// Book is one store's permits, in both directions.
type Book struct {
	cfg  Config
	task *reactor.Task
	on   atomic.Bool
	// closed stops the task.
	closed atomic.Bool
	// needed is the highest timestamp for which a holder has wanted a permit.
	needed atomic.Uint64
	// heard is when anything last came from any store, and resumed when that last ended a gap.
	heard, resumed atomic.Int64
	// pairs is replaced under mu, and never modified. order has the same, oldest first.
	pairs atomic.Pointer[map[wire.StoreID]*Pair]

	mu    sync.Mutex
	order []*Pair
	// arrival and then are for those who wait for a permit.
	arrival chan struct{}
	then    []func()
}

// Pair is the permits between this store and one other.
type Pair struct {
	book    *Book
	store   wire.StoreID
	support lease.Peer

	held atomic.Pointer[lease.Permit]
	// came is when anything last came from the store, and heard when that last counted. It does not while the store is deaf to this one.
	came, heard atomic.Int64
	deaf        atomic.Bool
	backlog     atomic.Pointer[backlog]
	// noted is when the last note came, or was asked for.
	noted atomic.Int64
	// askAgain is the time before which another prompt request would be of no use.
	askAgain atomic.Int64
	// asking, hailing and watched say that the book's task has work here, and owing that an answer waits for a packet.
	asking, hailing, watched, owing atomic.Bool

	mu     sync.Mutex
	taking taking
	giving giving
	watch  watch
}

// NewBook returns a book that is off.
func NewBook(cfg Config) *Book {
	b := &Book{cfg: cfg}
	b.pairs.Store(&map[wire.StoreID]*Pair{})
	b.task = cfg.Reactor.NewTask(reactor.Replication, b.run)
	return b
}

// Close ends the book's own work.
func (b *Book) Close() {
	b.closed.Store(true)
	b.task.StopTimer()
}

// Set says whether leases take up permits and silent holders are replaced, and returns what it was. A book that is off still
// gives permits, and takes long ones for the leases that have come to need them.
func (b *Book) Set(on bool) (was bool) { return b.on.Swap(on) }

// On returns what was set.
func (b *Book) On() bool { return b.on.Load() }

// With returns the lasting pair for another store.
func (b *Book) With(store wire.StoreID) *Pair {
	if p := (*b.pairs.Load())[store]; p != nil {
		return p
	}
	p := &Pair{book: b, store: store, support: b.cfg.Support(store)}
	p.held.Store(&lease.Permit{Margin: leastMargin})
	b.mu.Lock()
	defer b.mu.Unlock()
	pairs := maps.Clone(*b.pairs.Load())
	if first := pairs[store]; first != nil {
		return first
	}
	pairs[store], b.order = p, append(b.order, p)
	b.pairs.Store(&pairs)
	return p
}

// From is With for a lease.
func (b *Book) From(store wire.StoreID) lease.Permitter { return b.With(store) }

// Rider returns what should go in a packet that is about to leave for a store, or nil.
func (b *Book) Rider(to wire.StoreID) *wire.PermitNote {
	p, on := b.With(to), b.On()
	if !on && !p.owing.Load() {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := b.cfg.Mono()
	var request *wire.PermitRequest
	if on && now >= p.taking.asked+p.length()/riderShare {
		request = p.request(now, false)
	}
	if answer := p.takeAnswer(now); answer != nil || request != nil {
		return p.sign(&wire.PermitNote{Request: request, Answer: answer}, now)
	}
	return nil
}

// sign adds to a note how this store is doing. It needs p.mu.
func (p *Pair) sign(note *wire.PermitNote, now time.Duration) *wire.PermitNote {
	note.Backlog = int64(p.book.ownBacklog())
	note.Deaf = p.watch.silent && now >= time.Duration(p.came.Load())+deafTime || note.Backlog != 0 && p.book.Stuck()
	return note
}

// Receive takes a note that another store has given to Send or, if spare, to Spare.
func (b *Book) Receive(from wire.StoreID, note *wire.PermitNote, spare bool) {
	p, answer := b.With(from), b.cfg.Send
	if spare {
		answer = b.cfg.Spare
	}
	if suspect := note.GetSuspect(); suspect != 0 {
		b.Watch(suspect, nil, func(bool) {})
		return
	}
	p.noteBacklog(time.Duration(note.GetBacklog()))
	if wasDeaf := p.deaf.Swap(note.GetDeaf()); wasDeaf {
		b.Heard(from)
	}
	if a := note.GetAnswer(); a != nil {
		p.accept(a, spare)
	}
	if r := note.GetRequest(); r != nil && !note.Deaf {
		p.grant(r)
	}
	if note.GetHail() || note.GetRequest().GetPrompt() {
		p.mu.Lock()
		now := b.cfg.Mono()
		reply := p.sign(&wire.PermitNote{Answer: p.takeAnswer(now)}, now)
		p.mu.Unlock()
		answer(from, reply)
	}
}

// run sends the prompt requests, and looks at the stores that are watched.
func (b *Book) run() {
	if b.closed.Load() {
		return
	}
	b.mu.Lock()
	pairs := b.order
	b.mu.Unlock()
	for _, p := range pairs {
		if p.asking.Load() {
			p.askNow()
		}
		if p.hailing.Load() && p.hailing.Swap(false) {
			p.hail()
		}
		if p.watched.Load() {
			p.look()
		}
	}
}

// Arrival returns a channel that closes when a permit next comes that somebody may be waiting for.
func (b *Book) Arrival() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.arrival == nil {
		b.arrival = make(chan struct{})
	}
	return b.arrival
}

// Then calls fn at that time. It must not block.
func (b *Book) Then(fn func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.then = append(b.then, fn)
}

// Stir has all who wait for a permit look again.
func (b *Book) Stir() {
	b.mu.Lock()
	arrival, then := b.arrival, b.then
	b.arrival, b.then = nil, nil
	b.mu.Unlock()
	if arrival != nil {
		close(arrival)
		b.cfg.Arrived()
	}
	for _, fn := range then {
		fn()
	}
}
