package rules

import (
	"time"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// support is a store's dealings with one peer, or with itself, as rules L2 to L4 describe them. The
// real ones have a simulation of their own in package liveness.
type support struct {
	store *store
	// given is the last epoch in which the peer was supported. It lasts until a lapse or a restart.
	given, epochs  uint64
	until          time.Duration
	ceiling, ended hlc.Timestamp
	grant          liveness.Grant
	// incarnation is the latest of the peer's that was heard from.
	incarnation int
}

func (s *support) Grant() liveness.Grant { return s.grant }

func (s *support) Supported() uint64 {
	if s != s.store.peers[s.store.id-1] && s.store.mono() >= s.until {
		s.end()
	}
	return s.given
}

func (s *support) Lost() bool                               { return false }
func (s *support) Ceilings() (ended, current hlc.Timestamp) { return s.ended, s.ceiling }

func (s *support) end() { s.given, s.ended = 0, s.ceiling }

func (s *support) give(ceiling hlc.Timestamp) liveness.Grant {
	if s.Supported() == 0 {
		s.epochs++
		s.given = s.epochs
	}
	s.until, s.ceiling = s.store.mono()+liveness.Period, max(s.ceiling, ceiling)
	return liveness.Grant{Epoch: s.given, Ceiling: s.ceiling}
}

func (s *support) take(g liveness.Grant, asked time.Duration) {
	if g.Epoch < s.grant.Epoch {
		return
	}
	if g.Until = asked + liveness.Period; g.Epoch == s.grant.Epoch {
		g.Until = max(g.Until, s.grant.Until)
	}
	g.Ceiling = max(g.Ceiling, s.grant.Ceiling)
	s.grant = g
}

func (s *store) askForSupport() {
	asked, incarnation, ceiling := s.mono(), s.incarnation, hlc.Add(s.clock(), liveness.Period)
	own := s.peers[s.id-1]
	own.take(own.give(ceiling), asked)
	s.broadcast(func(to *store) {
		g := to.peers[s.id-1].give(ceiling)
		to.send(s, func() {
			if s.incarnation == incarnation {
				s.peers[to.id-1].take(g, asked)
			}
		})
	})
}
