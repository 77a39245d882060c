package store

import (
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/lease"
	"github.com/tallowmere/waybill/internal/ranges/permit"
)

// openPermits starts the store's book of permits, and has its notes ride in all that the store sends.
func (s *Store) openPermits() {
	network := s.cfg.Network
	s.env.Permits = permit.NewBook(permit.Config{
		Self: s.cfg.ID, Backlog: s.backlog, Stuck: s.stuck, Slow: s.cfg.Liveness.Slow,
		Clock: s.cfg.Clock, Mono: s.cfg.Liveness.Mono, Reactor: s.cfg.Reactor, Arrived: host{s}.ViewChanged, Spare: s.cfg.Liveness.Carry,
		Support: func(store wire.StoreID) lease.Peer { return s.cfg.Liveness.Peer(store) },
		Send:    func(to wire.StoreID, note *wire.PermitNote) { network.Send(to, permitMessage(note)) },
		Revoked: func(rangeID, term uint64) {
			if r := s.index.get(rangeID); r != nil {
				r.Revoked(term)
			}
		},
	})
	s.cfg.Liveness.OnPermit(func(from wire.StoreID, note *wire.PermitNote) {
		s.env.Permits.Heard(from)
		s.env.Permits.Receive(from, note, true)
	})
	s.env.CatchUps.Heed(s.cfg.ID, s.env.Permits.Backlog)
	s.cfg.Network = carrier{network, s.env.Permits}
}

func permitMessage(note *wire.PermitNote) *wire.RangeMessage {
	return &wire.RangeMessage{Kind: wire.RangeMessage_PERMIT, Permit: note}
}

// carrier is a network whose packets take permits along.
type carrier struct {
	Network
	permits *permit.Book
}

func (c carrier) Send(to wire.StoreID, messages ...*wire.RangeMessage) {
	if note := c.permits.Rider(to); note != nil {
		c.Queue(to, permitMessage(note))
	}
	c.Network.Send(to, messages...)
}

// SetPermits says whether followers replace a silent holder that a request waits for. Every node must know protocol.Permits
// before it is turned on.
func (s *Store) SetPermits(on bool) {
	if was := s.env.Permits.Set(on); on && !was {
		s.WakeAll()
	}
}

// Watch finds out whether a peer is silent: it leaves a hail unanswered for some tens of milliseconds, in which this store runs.
// None is without permits. done must not block, and may be called before Watch returns.
func (s *Store) Watch(store wire.StoreID, done func(silent bool)) {
	s.env.Permits.Watch(store, nil, done)
}

// Silent reports whether a peer has been found so, and has said nothing since.
func (s *Store) Silent(store wire.StoreID) bool { return s.env.Permits.Unheard(store) }

// prompt is Heard for a peer that has not been found silent since.
func (s *Store) prompt(store wire.StoreID) bool { return s.Heard(store) && !s.Silent(store) }

// Ousted counts the leases that followers have revoked.
func (s *Store) Ousted() uint64 { return s.env.Ousted.Load() }
