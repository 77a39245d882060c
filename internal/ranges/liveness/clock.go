package liveness

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/ranges/clustertime"
)

// The bound must stay ahead for a tick and its write, or this does not compile.
const _ = uint64(clustertime.Slack - 2*Tick)

func (now instant) clocks() clustertime.Instant {
	return clustertime.Instant{Mono: now.mono, Wall: now.wall, Clock: now.clock}
}

// timedStore is the machine as a clustertime.Store.
type timedStore struct{ m *machine }

func (s timedStore) PeerCount() int                { return len(s.m.peers) }
func (s timedStore) PeerAt(i int) clustertime.Peer { return s.m.peers[i].clock() }
func (s timedStore) Solo() bool                    { return s.m.solo }
func (s timedStore) Settled() bool                 { return s.m.settled }

func (s timedStore) Peer(id wire.StoreID) clustertime.Peer {
	if p := s.m.byID[id]; p != nil {
		return p.clock()
	}
	return clustertime.Peer{}
}

func (p *peer) clock() clustertime.Peer {
	s := &p.session
	return clustertime.Peer{Store: p.id, Wanted: p.wanted, Lost: p.lost, Sample: s.clock, Request: s.request, ReceivedAt: s.receivedAt}
}

func (m *machine) sampleClock(now instant, p *peer, sent time.Duration, wall hlc.Timestamp) {
	c := &p.session.clock
	if c.Wall != 0 && sent <= c.Sent {
		return
	}
	*c = clustertime.Sample{Wall: wall, Sent: sent, Received: now.mono}
	if m.time.Contradicts(now.clocks(), *c) {
		m.judgeClock(now)
	}
}

func (m *machine) judgeClock(now instant) {
	changed := m.time.Judge(now.clocks())
	m.out.changed = m.out.changed || changed
}

// catchUpBound asks for an early write if the bound has fallen behind.
func (m *machine) catchUpBound(now instant) {
	if !m.dirty {
		m.dirty = m.time.Weigh(now.clocks())
	}
}

// ChooseReferees is that of clustertime.Keeper.
func (t *Table) ChooseReferees(members []wire.StoreID) (referees []wire.StoreID) {
	t.step(func(now instant) { referees = t.machine.time.ChooseReferees(now.clocks(), members) })
	return referees
}

// HearReferee takes a referee's ReadClock, which was asked for at sent on Mono.
func (t *Table) HearReferee(id wire.StoreID, sent time.Duration, r *wire.ClockReading) {
	t.step(func(now instant) {
		m := t.machine
		if taken := m.time.HearReferee(now.clocks(), id, sent, r); taken {
			m.judgeClock(now)
			m.catchUpBound(now)
			m.flush(now)
		}
	})
}

// ReadClock answers a store that has this one for a referee.
func (t *Table) ReadClock() *wire.ClockReading {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.now()
	r := t.machine.time.OwnReading(now.clocks())
	return &wire.ClockReading{Wall: now.wall, Ceiling: r.Ceiling, ClockConfirmed: r.Confirmed, SetBackFrom: r.SetBackFrom, Members: r.Members}
}
