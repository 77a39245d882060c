package permit

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// Notes pass between busy stores every few milliseconds, and apart from their loops. So they also say how late those are.

const (
	// leastBacklog is the least that is told. Any iteration of a busy loop may take so long.
	leastBacklog = 10 * time.Millisecond
	// A backlog that a store has told counts until it tells a shorter one. That waits for as long as the backlog was, and for backlogLasts.
	// If no note gets through, it counts only for a period of support more.
	backlogLasts = 100 * time.Millisecond
	// A store that is asked about, and has sent no note for askGap, is hailed.
	askGap = 250 * time.Millisecond
)

// backlog is what a store has told.
type backlog struct{ length, until time.Duration }

// Backlog returns how long messages have lately waited for a store's loops, or zero if that is brief. The store may be this one.
func (b *Book) Backlog(store wire.StoreID) time.Duration {
	if store == b.cfg.Self {
		return b.ownBacklog()
	}
	if told := b.With(store).backlog.Load(); told != nil && b.On() && b.cfg.Mono() < told.until+liveness.Period {
		b.AskAfter(store)
		return told.length
	}
	return 0
}

// AskAfter has another store tell its backlog, unless it has lately.
func (b *Book) AskAfter(store wire.StoreID) {
	p, now := b.With(store), b.cfg.Mono()
	if last := p.noted.Load(); b.On() && now >= time.Duration(last)+askGap && p.noted.CompareAndSwap(last, int64(now)) {
		p.hailing.Store(true)
		b.task.Wake()
	}
}

func (p *Pair) hail() {
	p.mu.Lock()
	note := p.sign(&wire.PermitNote{Hail: true}, p.book.cfg.Mono())
	p.mu.Unlock()
	p.book.cfg.Send(p.store, note)
}

func (b *Book) ownBacklog() time.Duration {
	if b.cfg.Backlog != nil {
		if length := b.cfg.Backlog(); length >= leastBacklog {
			return length
		}
	}
	return 0
}

func (p *Pair) noteBacklog(length time.Duration) {
	now := p.book.cfg.Mono()
	p.noted.Store(int64(now))
	switch told := p.backlog.Load(); {
	case told == nil && length == 0:
	case told != nil && length < told.length && now < told.until:
	case length == 0:
		p.backlog.Store(nil)
	default:
		p.backlog.Store(&backlog{length, now + max(length, backlogLasts)})
	}
}

// Stuck reports whether this store asks its peers to treat it as silent, as a deaf one does.
func (b *Book) Stuck() bool { return b.cfg.Stuck != nil && b.On() && b.cfg.Stuck() }
