package clustertime

import (
	"iter"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// A Sample says that a peer's wall clock read Wall at some moment between Sent and Received.
// These are monotonic times, so the sample stays true if this store's wall clock jumps.
type Sample struct {
	Wall           hlc.Timestamp
	Sent, Received time.Duration
}

func (c Sample) recent(now Instant) bool { return c.Wall != 0 && now.Mono-c.Received < Period }

// offset bounds how far the peer's wall clock is ahead of this store's.
func (c Sample) offset(now Instant) (least, most time.Duration) {
	ahead := time.Duration(c.Wall - now.Wall)
	return ahead + now.Mono - c.Received, ahead + now.Mono - c.Sent
}

func (c Sample) disagrees(now Instant) bool {
	least, most := c.offset(now)
	return c.recent(now) && (least > hlc.MaxOffset || most < -hlc.MaxOffset)
}

// An otherClock is what a store knows of the clock of a peer or a referee.
type otherClock struct {
	store  wire.StoreID
	sample Sample
	// ceiling is what the clock allows now, or zero if it has not been heard lately. confirmed says that a majority agrees.
	ceiling   hlc.Timestamp
	confirmed bool
	// members is how many that store knew of then.
	members uint32
	// expected says that the clock counts even while it is not heard.
	expected bool
	// These are as in referee.
	extra, roving bool
}

// otherClocks yields each store that has a say about the time, once. Heartbeats go before a referee's reading.
func (k *Keeper) otherClocks(now Instant) iter.Seq[otherClock] {
	return func(yield func(otherClock) bool) {
		for i := range k.store.PeerCount() {
			if c, counts := k.store.PeerAt(i).clock(now); counts && !yield(c) {
				return
			}
		}
		ws := &k.referees
		for _, w := range ws.chosen {
			if _, counted := k.store.Peer(w.id).clock(now); counted {
				continue
			}
			c := otherClock{store: w.id, sample: w.sample, extra: w.extra, roving: w.roving}
			c.expected = !ws.absent[w.id] && (!w.roving || !ws.partial)
			if w.sample.recent(now) {
				c.ceiling, c.confirmed = hlc.Add(w.reading.Ceiling, now.Mono-w.sample.Received), w.reading.ClockConfirmed
				c.members = w.reading.Members
			}
			if !yield(c) {
				return
			}
		}
	}
}

func (p Peer) clock(now Instant) (c otherClock, counts bool) {
	c = otherClock{store: p.Store, sample: p.Sample, expected: p.Wanted && !p.Lost}
	if p.Request != nil && now.Mono-p.ReceivedAt < Period {
		c.ceiling, c.confirmed = hlc.Add(p.Request.Ceiling, now.Mono-p.ReceivedAt), p.Request.ClockConfirmed
		c.members = p.Request.Members
	}
	return c, c.expected || c.ceiling != 0 || c.sample.recent(now)
}

// ClockOK is false while Judge finds the wall clock surely too far from most of those heard lately.
func (k *Keeper) ClockOK() bool { return k.clockOK }

// Contradicts reports whether a new sample speaks against ClockOK, and so calls for Judge.
func (k *Keeper) Contradicts(now Instant, s Sample) bool { return s.disagrees(now) == k.clockOK }

// Judge applies T1, and reports whether ClockOK has changed.
func (k *Keeper) Judge(now Instant) (changed bool) {
	group, against := 1, 0
	for c := range k.otherClocks(now) {
		if c.sample.recent(now) {
			group++
		}
		if c.sample.disagrees(now) {
			against++
		}
	}
	was := k.clockOK
	k.clockOK = 2*against <= group
	return k.clockOK != was
}

// Disagreeing returns the lately heard stores whose wall clocks surely differ from this store's by more than hlc.MaxOffset.
func (k *Keeper) Disagreeing(now Instant) (stores []wire.StoreID) {
	for c := range k.otherClocks(now) {
		if c.sample.disagrees(now) {
			stores = append(stores, c.store)
		}
	}
	return stores
}

// Offsets estimates how far ahead of this store's wall clock each lately heard one is.
func (k *Keeper) Offsets(now Instant) map[wire.StoreID]time.Duration {
	offsets := map[wire.StoreID]time.Duration{}
	for c := range k.otherClocks(now) {
		if c.sample.recent(now) {
			least, most := c.sample.offset(now)
			offsets[c.store] = least + (most-least)/2
		}
	}
	return offsets
}
