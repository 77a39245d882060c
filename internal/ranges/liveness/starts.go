package liveness

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// A new incarnation may be a copy of the disk, whose original runs on. Each could then make a majority with another peer (R6).
// So a store's requests tell of each start that it has met, and whoever answers one has shut out the earlier incarnations.

// announceStart has all peers asked as soon as the new session is stored.
func (m *machine) announceStart(now instant, p *peer) {
	p.metAt, m.lastMet, m.idle = now.mono, now.mono, false
	for _, other := range m.peers {
		other.askDue = other.askDue || other != p && other.active(now)
	}
}

// startsFor returns the starts that a peer may not have been told of, or nil.
func (m *machine) startsFor(to *peer) (news map[wire.StoreID]uint64) {
	if m.lastMet < to.session.lastAnswered {
		return nil
	}
	news = map[wire.StoreID]uint64{}
	for _, p := range m.peers {
		if p != to && p.session.open && p.metAt >= to.session.lastAnswered {
			news[p.id] = starts(p.seen.incarnation)
		}
	}
	return news
}

// heedStarts ends the sessions with earlier incarnations. Support that they were promised runs its course.
func (m *machine) heedStarts(news map[wire.StoreID]uint64) {
	if len(news) == 0 {
		return
	}
	for _, p := range m.peers {
		if p.starts = max(p.starts, news[p.id]); p.session.open && starts(p.seen.incarnation) < p.starts {
			m.endSession(p)
		}
	}
}

// AnnouncedBy returns a time beyond which support lasts only if its giver was told of the peer's present incarnation.
func (p *Peer) AnnouncedBy() time.Duration { return p.view.Load().metAt + usable - 1 }
