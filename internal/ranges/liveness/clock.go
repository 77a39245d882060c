package liveness

import (
	"iter"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// A clockSample says that a peer's wall clock read wall at some moment between sent and received.
// These are monotonic times, so the sample stays true if this store's wall clock jumps.
type clockSample struct {
	wall           hlc.Timestamp
	sent, received time.Duration
}

func (c clockSample) recent(now instant) bool { return c.wall != 0 && now.mono-c.received < Period }

// offset bounds how far the peer's wall clock is ahead of this store's.
func (c clockSample) offset(now instant) (least, most time.Duration) {
	ahead := time.Duration(c.wall - now.wall)
	return ahead + now.mono - c.received, ahead + now.mono - c.sent
}

func (c clockSample) disagrees(now instant) bool {
	least, most := c.offset(now)
	return c.recent(now) && (least > hlc.MaxOffset || most < -hlc.MaxOffset)
}

// An otherClock is what a store knows of the clock of a peer or a witness.
type otherClock struct {
	store  wire.StoreID
	sample clockSample
	// ceiling is what the clock allows now, or zero if it has not been heard lately. confirmed says that a majority agrees.
	ceiling   hlc.Timestamp
	confirmed bool
	// members is how many that store knew of then.
	members uint32
	// expected says that the clock counts even while it is not heard.
	expected bool
	// These are as in witness.
	extra, roving bool
}

// otherClocks yields each store that has a say about the time, once. Heartbeats go before a witness's reading.
func (m *machine) otherClocks(now instant) iter.Seq[otherClock] {
	return func(yield func(otherClock) bool) {
		for _, p := range m.peers {
			if c, counts := p.clock(now); counts && !yield(c) {
				return
			}
		}
		ws := &m.bound.witnesses
		for _, w := range ws.chosen {
			if p := m.byID[w.id]; p != nil {
				if _, counted := p.clock(now); counted {
					continue
				}
			}
			c := otherClock{store: w.id, sample: w.sample, extra: w.extra, roving: w.roving}
			c.expected = !ws.absent[w.id] && (!w.roving || !ws.partial)
			if w.sample.recent(now) {
				c.ceiling, c.confirmed = hlc.Add(w.reading.Ceiling, now.mono-w.sample.received), w.reading.ClockConfirmed
				c.members = w.reading.Members
			}
			if !yield(c) {
				return
			}
		}
	}
}

func (p *peer) clock(now instant) (c otherClock, counts bool) {
	s := &p.session
	c = otherClock{store: p.id, sample: s.clock, expected: p.wanted && !p.lost}
	if s.open && now.mono-s.receivedAt < Period {
		c.ceiling, c.confirmed = hlc.Add(s.request.Ceiling, now.mono-s.receivedAt), s.request.ClockConfirmed
		c.members = s.request.Members
	}
	return c, c.expected || c.ceiling != 0 || c.sample.recent(now)
}

func (m *machine) sampleClock(now instant, p *peer, sent time.Duration, wall hlc.Timestamp) {
	c := &p.session.clock
	if c.wall != 0 && sent <= c.sent {
		return
	}
	*c = clockSample{wall: wall, sent: sent, received: now.mono}
	if c.disagrees(now) == m.clockOK {
		m.judgeClock(now)
	}
}

// judgeClock applies T1.
func (m *machine) judgeClock(now instant) {
	group, against := 1, 0
	for c := range m.otherClocks(now) {
		if c.sample.recent(now) {
			group++
		}
		if c.sample.disagrees(now) {
			against++
		}
	}
	if ok := 2*against <= group; ok != m.clockOK {
		m.clockOK, m.out.changed = ok, true
	}
}

func (m *machine) offsets(now instant) map[wire.StoreID]time.Duration {
	offsets := map[wire.StoreID]time.Duration{}
	for c := range m.otherClocks(now) {
		if c.sample.recent(now) {
			least, most := c.sample.offset(now)
			offsets[c.store] = least + (most-least)/2
		}
	}
	return offsets
}
