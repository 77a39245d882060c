package liveness

import (
	"cmp"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
)

var probeLapsed = probe.New("support_lapsed")

// support is what this store has promised a peer.
type support struct {
	epoch uint64 // zero if none
	until time.Duration
	// The highest ceiling granted in any epoch, and in those that have ended.
	ceiling, ended hlc.Timestamp
}

// ask requests support, or leaves that to the next write if the disk has been quiet too long (L2).
func (m *machine) ask(now instant, p *peer) {
	if m.stale || !m.started || now.mono-m.written > 2*Tick {
		p.askDue = true
		return
	}
	m.request(now, p)
}

// Forgo lets a peer's support lapse, unless it is doing so already. That frees the peer from all of this store's leases, and takes no message (L10).
func (t *Table) Forgo(id wire.StoreID) {
	t.step(func(now instant) {
		if p := t.machine.peer(id); now.mono >= p.forgoneUntil {
			p.forgoneUntil = now.mono + Period + Tick
		}
	})
}

func (m *machine) request(now instant, p *peer) {
	if now.mono < p.forgoneUntil {
		return
	}
	p.lastAsked, p.askDue = max(now.mono, p.lastAsked+1), false
	r := &wire.SupportRequest{Sent: int64(p.lastAsked), Wanted: p.wanted}
	r.WriteTime = int64(m.vitals.writeTime)
	r.Vitals, r.Promise = m.vitals.told, m.self.promise
	own := m.time.OwnReading(now.clocks())
	r.Ceiling, r.ClockConfirmed, r.SetBackFrom, r.Members = own.Ceiling, own.Confirmed, own.SetBackFrom, own.Members
	// A store that cannot hear its supporters would otherwise keep them bound to leases that it cannot use (L10).
	p.unanswered = cmp.Or(p.unanswered, now.mono)
	p.probed = p.grant.Epoch != 0 && now.mono-p.unanswered > silenceTime
	r.Probe = p.probed
	r.Starts, r.Vigil = m.starts.since(p.session.lastAnswered), m.vigil.newsFor(p)
	if !p.session.answered {
		r.Lineage = m.lineage
	}
	// Waking for packets is most of what an idle store does. It can spare a Tick of its support to halve them.
	r.Patient = m.idle && p.grant.Until > now.mono+usable-5*Tick/2
	m.send(now, p, &wire.Heartbeat{Request: r, Answer: p.takeAnswer(now)})
}

func (m *machine) onRequest(now instant, p *peer, h *wire.Heartbeat) {
	r, s := h.Request, &p.session
	known := s.open && p.seen.incarnation == h.Incarnation
	if known && r.Sent <= s.request.Sent {
		return // overtaken or repeated
	}
	if r.Wanted {
		p.wantedUntil = now.mono + Period
	}
	if known || m.meet(now, p, h) {
		s.request, s.receivedAt = r, now.mono
		if time.Duration(r.WriteTime) >= slowWriteTime {
			p.slowWrite = now.mono
		}
		m.notePromise(p, r.Promise)
		m.heedStarts(now, r.Starts)
		m.vigil.merge(now, r.Vigil)
		if s.awaits = 0; len(r.Starts) > 0 && m.starts.stored < m.starts.learnt {
			s.awaits = m.starts.learnt
		}
		if !known {
			m.weighPast(p)
		}
		if r.Probe {
			m.send(now, p, &wire.Heartbeat{})
		} else if s.stored && s.awaits == 0 {
			m.answer(now, p)
		}
		if r.Ceiling > m.time.Bound() {
			m.catchUpBound(now)
		}
	}
	// Return the request at once. For a new incarnation, that must precede the answer, which the
	// peer can use only after checking this store.
	met := !known && s.request == r
	if met || (p.active(now) && !p.granted && now.mono-p.lastAsked >= askGap) {
		m.ask(now, p)
	}
}

// answer grants the peer's latest request.
func (m *machine) answer(now instant, p *peer) {
	m.expire(now, p)
	s, r := &p.support, p.session.request
	begins := s.epoch == 0
	if begins {
		m.lastEpoch++
		s.epoch = m.lastEpoch
	}
	s.until = now.mono + Period
	s.ceiling = max(s.ceiling, min(r.Ceiling, m.time.Bound()))
	m.touch(p, begins)
	p.session.owed = &wire.SupportAnswer{Requester: p.seen.incarnation, Sent: r.Sent, Epoch: s.epoch, Ceiling: s.ceiling}
	if begins || !r.Patient || !m.idle {
		m.send(now, p, &wire.Heartbeat{Answer: p.takeAnswer(now)})
	}
}

// takeAnswer returns the answer that the peer is owed, if any, with a fresh reading of the clock.
func (p *peer) takeAnswer(now instant) *wire.SupportAnswer {
	a := p.session.owed
	if p.session.owed = nil; a != nil {
		a.Wall, a.Held = now.wall, int64((now.mono-p.session.receivedAt)/50*49) // the rates may differ by 2%
	}
	return a
}

func (m *machine) onAnswer(now instant, p *peer, h *wire.Heartbeat) {
	a, s := h.Answer, &p.session
	if a.Stale {
		m.becomeStale(p)
		return
	}
	if !s.open || p.seen.incarnation != h.Incarnation || a.Epoch < p.grant.Epoch {
		return
	}
	sent := time.Duration(a.Sent)
	s.answered, s.lastAnswered = true, max(s.lastAnswered, sent)
	m.passedBy(p)
	m.extend(now, p, Grant{Epoch: a.Epoch, Until: sent + usable, Ceiling: a.Ceiling})
	m.sampleClock(now, p, sent+time.Duration(a.Held), a.Wall)
}

// extend merges a grant of the same or a later epoch into the peer's.
func (m *machine) extend(now instant, p *peer, g Grant) {
	old, wasGranted := p.grant, p.granted && now.mono < p.grant.Until
	if g.Epoch == old.Epoch {
		g.Until = max(g.Until, old.Until)
	}
	g.Ceiling = max(g.Ceiling, old.Ceiling)
	changed := g.Epoch != old.Epoch || wasGranted != p.granted
	p.grant, p.granted = g, now.mono < g.Until
	// Reads wait while a ceiling lies in the past, so one that catches up is news too.
	caughtUp := old.Ceiling <= now.clock && g.Ceiling > now.clock
	m.touch(p, changed || caughtUp || p.granted != wasGranted)
}

// supportSelf renews the store's grant to itself after a write that began at the given time.
func (m *machine) supportSelf(now instant, began time.Duration) {
	s := &m.self.support
	s.ceiling = max(s.ceiling, min(hlc.Add(now.clock, Period), m.time.Bound()))
	m.extend(now, m.self, Grant{Epoch: s.epoch, Until: began + usable, Ceiling: s.ceiling})
}

// expire notices support that has run out, in both directions.
func (m *machine) expire(now instant, p *peer) {
	if p != m.self && p.support.epoch != 0 && now.mono >= p.support.until {
		probeLapsed.Hit()
		m.endEpoch(p)
	}
	if p.granted && now.mono >= p.grant.Until {
		p.granted, m.out.changed = false, true
	}
}

func (m *machine) endEpoch(p *peer) {
	p.support.epoch, p.support.ended, p.session.owed = 0, p.support.ceiling, nil
	m.touch(p, true)
}

// endSession stops relying on the peer's incarnation.
func (m *machine) endSession(p *peer) {
	p.session, p.grant, p.granted = session{}, Grant{Ceiling: p.grant.Ceiling}, false
	m.touch(p, true)
}
