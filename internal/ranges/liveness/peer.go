package liveness

import (
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// Grant is support given to this store.
type Grant struct {
	// Epoch is the supporter's latest, or zero if it has granted nothing since either store started.
	Epoch uint64
	// Until is when the support runs out, on Table.Mono. The same epoch may yet extend it.
	Until time.Duration
	// Ceiling is the highest timestamp at which the supporter allows reads. It never falls.
	Ceiling hlc.Timestamp
}

// Peer is the support between this store and another, or itself. Its methods take no lock.
type Peer struct {
	view    atomic.Pointer[view]
	checked atomic.Bool
}

// A view is an immutable copy of what the machine knows of a peer.
type view struct {
	grant            Grant
	support          support
	seen             *seenPosition
	admitted         bool
	metAt, slowWrite time.Duration
	lost             bool
	slow             bool
	pace             time.Duration
	promise          *wire.Promise

	wentBack, lostKnowing hlc.Timestamp
	unheard               []wire.StoreID
}

func (p *Peer) publish(from *peer) {
	p.view.Store(&view{
		grant: from.grant, support: from.support, seen: from.seen, admitted: from.checked(), metAt: from.metAt, slowWrite: from.slowWrite, promise: from.promise,
		lost: from.lost, wentBack: from.wentBack, lostKnowing: from.lostKnowing, unheard: from.unheard, slow: from.session.request.GetVitals().GetSlow(),
		pace: paceOf(from.session.request),
	})
}

// Grant returns the support that the peer gives this store.
func (p *Peer) Grant() Grant { return p.view.Load().grant }

// Supported returns the epoch under which this store supports the peer, or zero. Once it has
// returned anything else, an epoch never grants again. A store supports itself under one epoch.
func (p *Peer) Supported() uint64 { return p.view.Load().support.epoch }

// Ceilings bounds the ceilings that this store granted to the peer: in epochs that have ended, which
// include all before a restart, and in any.
func (p *Peer) Ceilings() (ended, current hlc.Timestamp) {
	s := p.view.Load().support
	return s.ended, s.ceiling
}

// Checked reports whether the two stores have checked and stored each other's incarnations (R4), so
// that each admits the other's range messages.
func (p *Peer) Checked() bool { return p.checked.Load() }

// Lost reports whether the peer's store has been replaced or abandoned.
func (p *Peer) Lost() bool { return p.view.Load().lost }
