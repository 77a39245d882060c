package liveness

import (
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
	for _, p := range m.peers {
		if p.session.clock.recent(now) {
			group++
		}
		if p.session.clock.disagrees(now) {
			against++
		}
	}
	if ok := 2*against <= group; ok != m.clockOK {
		m.clockOK, m.out.changed = ok, true
	}
}

func (m *machine) offsets(now instant) map[wire.StoreID]time.Duration {
	offsets := map[wire.StoreID]time.Duration{}
	for _, p := range m.peers {
		if c := p.session.clock; c.recent(now) {
			least, most := c.offset(now)
			offsets[p.id] = least + (most-least)/2
		}
	}
	return offsets
}
