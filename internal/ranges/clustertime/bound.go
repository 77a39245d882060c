package clustertime

import (
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/hlc"
)

// A majority's leap of up to majorityLeap is followed at once, and a larger one once it has lasted that long.
const majorityLeap = 10 * time.Second

// bound is the one durable limit on all the ceilings that a store grants (L4).
//
// After a restart it stands in for every grant, and new leaseholders wait until their clocks pass
// it. So it outruns the monotonic clock only on the word of a majority of the stores that compare clocks (T3).
type bound struct {
	atStart hlc.Timestamp
	durable hlc.Timestamp
	written hlc.Timestamp // durable, or on its way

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

// Agreement is what the node's clock may go by.
func (k *Keeper) Agreement(mono time.Duration) hlc.Agreement {
	b := &k.bound
	return hlc.Agreement{
		Time: hlc.Add(b.at(mono), -Period), Limit: b.at(mono), Peak: b.peak, Stale: !b.bridged,
		Confirmed: hlc.Add(b.confirmedAt(mono), -Period),
	}
}

// readings returns, in order, the ceilings that this store's clock and the others that it hears allow now. It
// also counts the stores that should be heard. Among those are the members that others know of, and this store does not yet.
func (k *Keeper) readings(now Instant) (heard []hlc.Timestamp, all int) {
	heard = append(make([]hlc.Timestamp, 0, k.store.PeerCount()+len(k.referees.chosen)+1), hlc.Add(now.Clock, Period))
	var members uint32
	for c := range k.otherClocks(now) {
		if members = max(members, c.members); c.ceiling != 0 {
			heard = append(heard, c.ceiling)
		} else if c.expected {
			all++
		}
	}
	slices.Sort(heard)
	all += len(heard)
	unknown := int(members) - max(int(k.referees.members), all)
	return heard, all + max(unknown, 0)
}

// confirmedByPeer returns the ceiling that some other clock allows now, if a majority has confirmed that clock.
func (k *Keeper) confirmedByPeer(now Instant) hlc.Timestamp {
	for c := range k.otherClocks(now) {
		if c.confirmed {
			return c.ceiling
		}
	}
	return 0
}

// Reading is what a store tells others of its clock. The fields are those of wire.ClockReading.
type Reading struct {
	Ceiling, SetBackFrom hlc.Timestamp
	Confirmed            bool
	Members              uint32
}

// OwnReading returns this store's.
func (k *Keeper) OwnReading(now Instant) Reading {
	r := Reading{Ceiling: hlc.Add(now.Clock, Period), Members: k.referees.members}
	if bound := k.bound.written; bound > hlc.Add(now.Wall, Period+Slack+2*hlc.MaxOffset) {
		r.SetBackFrom = bound
	}
	// A store that took its time from a clock far behind would have to wait out the leap to the right one.
	ahead := time.Duration(r.Ceiling) - time.Duration(k.bound.confirmedAt(now.Mono))
	r.Confirmed = -majorityLeap < ahead && ahead <= hlc.MaxOffset
	return r
}

// agreedCeiling returns the highest ceiling that both this store's clock and the others allow now.
//
// Ranges must serve while half of a store's peers are away. The rest are then believed once their leap has lasted as
// long as it is large, so that it can do no more harm than it has done. The time for which the store was down is such a leap.
func (k *Keeper) agreedCeiling(now Instant) hlc.Timestamp {
	b, own := &k.bound, hlc.Add(now.Clock, Period)
	agreed := b.at(now.Mono)
	heard, all := k.readings(now)
	// Until it has settled, a store may not have heard its peers, or even replayed the entries that name them.
	credible := len(heard) > 1 || k.store.Solo() && (k.store.Settled() || k.store.PeerCount() == 0)
	var ofAll, ofHeard hlc.Timestamp
	if credible && len(heard) > all/2 {
		ofAll, agreed = heard[len(heard)-1-all/2], min(agreed, heard[all/2])
	} else if b.confirmed == 0 {
		ofAll = k.confirmedByPeer(now)
	}
	if k.referees.partial {
		ofAll = min(ofAll, hlc.Add(b.vetted, now.Mono+hlc.MaxOffset))
	}
	if credible && k.store.Settled() {
		ofHeard = heard[(len(heard)-1)/2]
	}
	beyond := func(t hlc.Timestamp) time.Duration { return time.Duration(t) - time.Duration(max(agreed, b.written)) }
	allFar := beyond(ofAll) > majorityLeap
	allFarFor := b.ofAll.lasted(allFar, now.Mono)
	if allFarFor >= majorityLeap || !allFar || !b.bridged {
		if agreed = max(agreed, ofAll); ofAll != 0 {
			b.confirmed = hlc.Add(ofAll, -now.Mono)
			if !k.referees.partial {
				b.vetted = b.confirmed
			}
		}
	}
	size := beyond(ofHeard)
	lasted := b.ofHeard.lasted(size > 0, now.Mono)
	if lasted >= size {
		agreed = max(agreed, ofHeard)
	}
	b.agreed, b.agreedAt, b.peak = agreed, now.Mono, k.peakOfPeers()
	b.bridged = b.bridged || ofAll != 0 || ofHeard != 0 && own < hlc.Add(agreed, Period)
	return min(own, agreed)
}

// peakOfPeers tells of clocks that were set back while the store was away or cut off.
func (k *Keeper) peakOfPeers() (peak hlc.Timestamp) {
	for i := range k.store.PeerCount() {
		peak = max(peak, k.store.PeerAt(i).Request.GetSetBackFrom())
	}
	for _, w := range k.referees.chosen {
		peak = max(peak, w.reading.GetSetBackFrom())
	}
	return peak
}

// Weigh takes in what the clocks show now. It reports whether the bound has fallen behind that, as after a restart, and needs an early write.
func (k *Keeper) Weigh(now Instant) (behind bool) { return k.agreedCeiling(now) > k.bound.written }

// BeginWrite raises the bound as far as the clocks allow. The store then writes Kept, and calls Synced.
func (k *Keeper) BeginWrite(now Instant) {
	k.bound.written = max(k.bound.written, hlc.Add(k.agreedCeiling(now), Slack))
}

// Synced says that the last write is durable.
func (k *Keeper) Synced() { k.bound.durable = k.bound.written }

// Bound returns the highest ceiling that the store may grant.
func (k *Keeper) Bound() hlc.Timestamp { return k.bound.durable }

// BoundAtStart covers every ceiling that the store granted before it started.
func (k *Keeper) BoundAtStart() hlc.Timestamp { return k.bound.atStart }

// FutureBound returns Bound if that lies far beyond the wall clock, or else zero.
func (k *Keeper) FutureBound(wall hlc.Timestamp) hlc.Timestamp {
	if k.bound.durable > hlc.Add(wall, Period+Slack+majorityLeap) {
		return k.bound.durable
	}
	return 0
}
