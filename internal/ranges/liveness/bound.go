package liveness

import (
	"time"

	"github.com/tallowmere/waybill/internal/base/hlc"
)

// slack keeps the bound ahead of requests until the next write has finished.
const slack = 2 * Tick

// bound is the one durable limit on all the ceilings that a store grants (L4).
//
// After a restart it stands in for every grant, and new leaseholders wait until their clocks pass
// it. So it rises only as far as two clocks agree: this store's and some peer's.
type bound struct {
	atStart hlc.Timestamp
	durable hlc.Timestamp
	written hlc.Timestamp // durable, or on its way

	// accompanied is false for a store that shares no range, and so has only its own clock.
	accompanied bool
	// agreed is the last ceiling that two clocks allowed at agreedAt. While no peer is heard, it moves
	// on with the monotonic clock, so that a range with one voter still serves.
	agreed   hlc.Timestamp
	agreedAt time.Duration
}

// agreedCeiling returns the highest ceiling that both this store's clock and a witness allow now.
func (m *machine) agreedCeiling(now instant) hlc.Timestamp {
	b, own := &m.bound, hlc.Add(now.clock, Period)
	var witness hlc.Timestamp
	for _, p := range m.peers {
		if s := &p.session; s.open && now.mono-s.receivedAt < Period {
			witness = max(witness, hlc.Add(min(s.request.Ceiling, own), now.mono-s.receivedAt))
		}
	}
	switch {
	case witness != 0:
	case b.accompanied:
		witness = hlc.Add(b.agreed, now.mono-b.agreedAt)
	default:
		witness = own
	}
	b.agreed, b.agreedAt = min(own, witness), now.mono
	return b.agreed
}

// catchUpBound asks for an early write if the bound has fallen behind, as after a restart.
func (m *machine) catchUpBound(now instant) {
	m.dirty = m.dirty || m.agreedCeiling(now) > m.bound.written
}
