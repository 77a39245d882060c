package liveness

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/hlc"
)

const (
	// slack keeps the bound ahead of requests until the next write has finished.
	slack = 2 * Tick
	// A majority's leap of up to majorityLeap is followed at once, and a larger one once it has lasted that long.
	majorityLeap = 10 * time.Second
)

// bound is the one durable limit on all the ceilings that a store grants (L4).
//
// After a restart it stands in for every grant, and new leaseholders wait until their clocks pass
// it. So it outruns the monotonic clock only on the word of a majority of the stores that compare clocks (T3).
type bound struct {
	atStart hlc.Timestamp
	durable hlc.Timestamp
	written hlc.Timestamp // durable, or on its way

	// solo says that the store is the only voter of some range, and so may have to go by its own clock alone.
	solo bool
	// agreed is the ceiling that the clocks allowed at agreedAt. It moves on with the monotonic clock.
	agreed   hlc.Timestamp
	agreedAt time.Duration
	// bridged says that other clocks have carried agreed over the time for which the store was down.
	bridged bool
	// confirmed is the last ceiling that a majority of all the clocks allowed, less the monotonic time of that, or zero.
	confirmed hlc.Timestamp
	// vetted is the same from the last time that all members counted, and not only a sample of them.
	vetted hlc.Timestamp
	// peak is the highest time that a peer has been set back from, or zero.
	peak hlc.Timestamp
	// ofAll follows the majority of all the clocks, and ofHeard that of those which are heard.
	ofAll, ofHeard leap
	witnesses      witnesses
}

// A leap is a time beyond the agreed one, which some clocks have shown since a moment.
type leap struct {
	shown bool
	since time.Duration
}

// lasted notes whether the leap is shown now, and returns for how long it has been.
func (l *leap) lasted(shown bool, now time.Duration) time.Duration {
	if !l.shown || !shown {
		l.since = now
	}
	l.shown = shown
	return now - l.since
}

// at returns the agreed ceiling, carried forward.
func (b *bound) at(mono time.Duration) hlc.Timestamp { return hlc.Add(b.agreed, mono-b.agreedAt) }

// confirmedAt returns the confirmed ceiling, carried forward, or zero.
func (b *bound) confirmedAt(mono time.Duration) hlc.Timestamp {
	if b.confirmed == 0 {
		return 0
	}
	return hlc.Add(b.confirmed, mono)
}

func (b *bound) agreement(mono time.Duration) hlc.Agreement {
	return hlc.Agreement{
		Time: hlc.Add(b.at(mono), -Period), Limit: b.at(mono), Peak: b.peak, Stale: !b.bridged,
		Confirmed: hlc.Add(b.confirmedAt(mono), -Period),
	}
}

// readings returns, in order, the ceilings that this store's clock and the others that it hears allow now. It
// also counts the stores that should be heard. Among those are the members that others know of, and this store does not yet.
func (m *machine) readings(now instant) (heard []hlc.Timestamp, all int) {
	heard = append(make([]hlc.Timestamp, 0, len(m.peers)+len(m.bound.witnesses.chosen)+1), hlc.Add(now.clock, Period))
	var members uint32
	for c := range m.otherClocks(now) {
		if members = max(members, c.members); c.ceiling != 0 {
			heard = append(heard, c.ceiling)
		} else if c.expected {
			all++
		}
	}
	slices.Sort(heard)
	all += len(heard)
	unknown := int(members) - max(int(m.bound.witnesses.members), all)
	return heard, all + max(unknown, 0)
}

// confirmedByPeer returns the ceiling that some other clock allows now, if a majority has confirmed that clock.
func (m *machine) confirmedByPeer(now instant) hlc.Timestamp {
	for c := range m.otherClocks(now) {
		if c.confirmed {
			return c.ceiling
		}
	}
	return 0
}

// ownReading is what this store tells others of its clock.
func (m *machine) ownReading(now instant) (ceiling hlc.Timestamp, confirmed bool, setBackFrom hlc.Timestamp) {
	if bound := m.bound.written; bound > hlc.Add(now.wall, Period+slack+2*hlc.MaxOffset) {
		setBackFrom = bound
	}
	ceiling = hlc.Add(now.clock, Period)
	// A store that took its time from a clock far behind would have to wait out the leap to the right one.
	ahead := time.Duration(ceiling) - time.Duration(m.bound.confirmedAt(now.mono))
	return ceiling, -majorityLeap < ahead && ahead <= hlc.MaxOffset, setBackFrom
}

// agreedCeiling returns the highest ceiling that both this store's clock and the others allow now.
//
// Ranges must serve while half of a store's peers are away. The rest are then believed once their leap has lasted as
// long as it is large, so that it can do no more harm than it has done. The time for which the store was down is such a leap.
func (m *machine) agreedCeiling(now instant) hlc.Timestamp {
	b, own := &m.bound, hlc.Add(now.clock, Period)
	agreed := b.at(now.mono)
	heard, all := m.readings(now)
	// Until it has settled, a store may not have heard its peers, or even replayed the entries that name them.
	credible := len(heard) > 1 || b.solo && (m.settled || len(m.peers) == 0)
	var ofAll, ofHeard hlc.Timestamp
	if credible && len(heard) > all/2 {
		ofAll, agreed = heard[len(heard)-1-all/2], min(agreed, heard[all/2])
	} else if b.confirmed == 0 {
		ofAll = m.confirmedByPeer(now)
	}
	if b.witnesses.partial {
		ofAll = min(ofAll, hlc.Add(b.vetted, now.mono+hlc.MaxOffset))
	}
	if credible && m.settled {
		ofHeard = heard[(len(heard)-1)/2]
	}
	beyond := func(t hlc.Timestamp) time.Duration { return time.Duration(t) - time.Duration(max(agreed, b.written)) }
	if far := beyond(ofAll) > majorityLeap; b.ofAll.lasted(far, now.mono) >= majorityLeap || !far || !b.bridged {
		if agreed = max(agreed, ofAll); ofAll != 0 {
			if b.confirmed = hlc.Add(ofAll, -now.mono); !b.witnesses.partial {
				b.vetted = b.confirmed
			}
		}
	}
	if size := beyond(ofHeard); b.ofHeard.lasted(size > 0, now.mono) >= size {
		agreed = max(agreed, ofHeard)
	}
	b.agreed, b.agreedAt, b.peak = agreed, now.mono, m.peakOfPeers()
	b.bridged = b.bridged || ofAll != 0 || ofHeard != 0 && own < hlc.Add(agreed, Period)
	return min(own, agreed)
}

// peakOfPeers tells of clocks that were set back while the store was away or cut off.
func (m *machine) peakOfPeers() (peak hlc.Timestamp) {
	for _, p := range m.peers {
		peak = max(peak, p.session.request.GetSetBackFrom())
	}
	for _, w := range m.bound.witnesses.chosen {
		peak = max(peak, w.reading.GetSetBackFrom())
	}
	return peak
}

// catchUpBound asks for an early write if the bound has fallen behind, as after a restart.
func (m *machine) catchUpBound(now instant) {
	m.dirty = m.dirty || m.agreedCeiling(now) > m.bound.written
}
