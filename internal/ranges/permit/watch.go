package permit

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

var (
	foundSilent = probe.New("store_found_silent")
	stoodStill  = probe.New("watch_stood_still")
)

// A store is silent once it has left a hail unanswered, and its permits have run out. The time in which this store did not
// run itself does not count, since the answer may be waiting in its own socket.
const (
	// patienceShare is the share of a permit's length for which a hail must go unanswered.
	patienceShare = 3
	// lookGap separates the looks of a watch. One counts for mostCredit at most.
	lookGap    = 4 * time.Millisecond
	mostCredit = lookGap * 3 / 2
	// After a gap of stillTime, nobody is silent until there have been two more looks. If it was a gap in all that this store
	// hears, the network may have stood still, and the others have one look to arrive too.
	stillTime = 6 * lookGap
	// A slow store may never run for long enough to make those looks, and could then help to replace nobody. It goes by
	// the times that it has stood still since its hail, and heard other stores in between. After so many, an answer would have come.
	stillsUntilSilent = 2
	hailGap           = 50 * time.Millisecond
	// A store that can send but not receive would never be silent. So it tells those that it finds silent, who then neither
	// hear nor permit it. They hail it meanwhile, so it does that only once no hail has come for deafTime.
	deafTime = hailGap * 3 / 2
	// watchTime is how long a watch outlasts the interest in it. By then the store's support has ended.
	watchTime = liveness.Period
)

type watch struct {
	// looked is when the last look was, and ends when they stop. credit is how long they have found nothing.
	looked, ends, credit time.Duration
	hailDue              time.Duration
	// stills counts the gaps of stillTime towards stillsUntilSilent, and resumed is when the last of them ended.
	stills  int
	resumed time.Duration
	// silent says that the store was found so, and has not been heard since.
	silent  bool
	waiting []func(silent bool)
	// others are to watch too, and the first told of them know. Most watches end within a round trip, and need not tell them.
	others []wire.StoreID
	told   int
}

// Watch finds out whether a store is silent, and has some others begin to do the same. done must not block, and may be called before Watch returns.
func (b *Book) Watch(store wire.StoreID, others []wire.StoreID, done func(silent bool)) {
	if !b.On() {
		done(false)
		return
	}
	p := b.With(store)
	p.mu.Lock()
	w, now := &p.watch, b.cfg.Mono()
	begins := now >= w.ends
	if begins {
		*w = watch{looked: now, resumed: now, silent: w.silent, waiting: w.waiting}
	}
	w.ends = now + watchTime
	p.watched.Store(true)
	for _, other := range others {
		if !slices.Contains(w.others, other) {
			w.others = append(w.others, other)
		}
	}
	silent := p.silent(now)
	if !silent {
		w.waiting = append(w.waiting, done)
	}
	p.mu.Unlock()
	if begins {
		b.task.Wake()
	}
	if silent {
		done(true)
	}
}

// Heard says that something has come from a store.
func (b *Book) Heard(store wire.StoreID) {
	p, now := b.With(store), int64(b.cfg.Mono())
	p.came.Store(now)
	if now >= b.heard.Swap(now)+int64(stillTime) {
		b.resumed.Store(now)
	}
	if p.deaf.Load() {
		return
	}
	p.heard.Store(now)
	if !p.watched.Load() {
		return
	}
	p.mu.Lock()
	waiting := p.watch.waiting
	p.watch = watch{}
	p.watched.Store(false)
	p.mu.Unlock()
	for _, done := range waiting {
		done(false)
	}
}

// HeardSince reports whether anything has come from a store since a monotonic time.
func (b *Book) HeardSince(store wire.StoreID, since time.Duration) bool {
	return b.With(store).heard.Load() >= int64(since)
}

// Silent reports whether a watch finds a store so at present.
func (b *Book) Silent(store wire.StoreID) bool {
	p := b.With(store)
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.silent(b.cfg.Mono())
}

// Unheard reports whether a store has been found silent, and has said nothing since.
func (b *Book) Unheard(store wire.StoreID) bool {
	p := b.With(store)
	if !p.watched.Load() {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.watch.silent
}

func (p *Pair) patience() time.Duration {
	return max(p.length(), p.giving.length-mostAdded) / patienceShare
}

func (p *Pair) silent(now time.Duration) bool {
	w := &p.watch
	settled := now < w.looked+stillTime && now >= time.Duration(p.book.resumed.Load())+lookGap
	return (w.credit >= p.patience() && settled || w.stills >= stillsUntilSilent && now < w.ends) && now >= p.giving.until
}

func (p *Pair) look() {
	p.mu.Lock()
	w, now := &p.watch, p.book.cfg.Mono()
	if w.looked >= w.ends {
		p.mu.Unlock()
		return
	}
	if w.hailDue != 0 {
		w.credit += min(now-w.looked, mostCredit)
	}
	if now >= w.looked+stillTime {
		stoodStill.Hit()
		w.credit = min(w.credit, p.patience()-2*lookGap)
		if slow := p.book.cfg.Slow; slow != nil && slow() && w.hailDue != 0 && time.Duration(p.book.heard.Load()) > w.resumed {
			w.stills++
		}
		w.resumed = now
	}
	over := now >= w.ends
	if w.looked = now; over {
		w.credit, w.stills = 0, 0
	}
	silent := p.silent(now)
	if silent && !w.silent {
		foundSilent.Hit()
		w.silent = true
	}
	var hail *wire.PermitNote
	if !over && now >= w.hailDue {
		hail, w.hailDue = p.sign(&wire.PermitNote{Hail: true}, now), now+hailGap
	}
	var waiting []func(bool)
	if silent || over {
		waiting, w.waiting = w.waiting, nil
	}
	var untold []wire.StoreID
	if w.credit >= lookGap {
		untold, w.told = w.others[w.told:], len(w.others)
	}
	pause := lookGap
	if left := p.giving.until - now; left > 0 {
		pause = min(pause, left)
	}
	p.mu.Unlock()
	if !over {
		p.book.task.WakeAfter(pause)
	}
	if hail != nil {
		p.book.cfg.Send(p.store, hail)
	}
	for _, other := range untold {
		p.book.cfg.Send(other, &wire.PermitNote{Suspect: p.store})
	}
	for _, done := range waiting {
		done(silent)
	}
}
