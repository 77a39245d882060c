package permit

import (
	"math"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/ranges/lease"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

var askedAtOnce = probe.New("permit_asked_for_in_own_packet")

const (
	// shortest is a permit's length between prompt and busy stores. A failover takes about as long. Where packets are rare, it
	// would need packets of its own. So it is as much longer as the last request is old, up to mostAdded.
	shortest, mostAdded = 55 * time.Millisecond, 25 * time.Millisecond
	// A permit in use is renewed when half of its round trips are left, and no later than leastMargin before its end.
	leastMargin = 10 * time.Millisecond
	// A permit lasts at least so many round trips.
	trips = 6
	// Round trips between starved stores vary widely, so a long one goes on counting for a while, up to highestPeak.
	highestPeak, peakHalfLife = 50 * time.Millisecond, time.Second
	// These are shares of the length: the least times between requests that ride, that are prompt, and that go by Spare too.
	riderShare, promptShare, spareShare = 8, 6, 2
)

// taking is this store's side of the permits that it gets.
type taking struct {
	// heeded counts the revocations of an epoch that have taken effect here.
	epoch, heeded uint64
	// asked is when the last request went, and spared the last that went by Spare. prompted is for the last prompt one, until that is answered.
	asked, spared, prompted time.Duration
	// bySpare says that the permit came that way.
	bySpare bool
	// ceiling is the highest that was ever asked for.
	ceiling hlc.Timestamp
	// trip is the shorter of the last two round trips, since one stall of either store says nothing of the link.
	// The later of them ended at timed.
	trip, lastTrip, timed time.Duration
	// peak is the longest such trip of late.
	peak time.Duration
}

// Permit returns the latest that the other store has given.
func (p *Pair) Permit() lease.Permit { return *p.held.Load() }

// Renew asks at once for a permit that reaches a timestamp, unless one is on its way.
func (p *Pair) Renew(now time.Duration, ts hlc.Timestamp) {
	if int64(now) < p.askAgain.Load() || p.asking.Load() {
		return
	}
	for needed := &p.book.needed; ; {
		if old := needed.Load(); ts <= old || needed.CompareAndSwap(old, ts) {
			break
		}
	}
	p.asking.Store(true)
	p.book.task.Wake()
}

// Asked returns a timestamp at or above the ceilings of all permits that any run of the other store has given this run.
func (p *Pair) Asked() hlc.Timestamp {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.taking.ceiling
}

func (p *Pair) length() time.Duration {
	if !p.book.On() {
		return liveness.Period
	}
	return max(p.taking.tripsTime(), shortest)
}

func (t *taking) tripsTime() time.Duration { return min(trips*max(t.trip, t.peak), liveness.Period) }

func (p *Pair) askNow() {
	askedAtOnce.Hit()
	p.mu.Lock()
	now := p.book.cfg.Mono()
	note := p.sign(&wire.PermitNote{Request: p.request(now, true), Answer: p.takeAnswer(now)}, now)
	t := &p.taking
	unanswered := t.prompted != 0
	spare := (unanswered || t.bySpare) && now >= t.spared+p.length()/spareShare
	if t.prompted = now; spare {
		t.spared = now
	}
	p.askAgain.Store(int64(now + p.length()/promptShare))
	p.asking.Store(false)
	p.mu.Unlock()
	p.book.cfg.Send(p.store, note)
	if spare {
		p.book.cfg.Spare(p.store, note)
	}
	if unanswered && !p.book.Unheard(p.store) {
		p.book.Watch(p.store, nil, func(silent bool) {
			if silent {
				p.book.Stir() // Requests that cannot do without this store had better go elsewhere.
			}
		})
	}
}

func (p *Pair) request(now time.Duration, prompt bool) *wire.PermitRequest {
	t := &p.taking
	length := max(p.length(), shortest+min(now-t.asked, mostAdded))
	grant := p.support.Grant()
	if grant.Epoch != t.epoch {
		t.epoch, t.heeded = grant.Epoch, 0
	}
	// No lease serves above the support's ceiling, which other clocks have agreed to. This one may have jumped,
	// and later holders wait out what is asked for here (L14).
	ceiling := min(hlc.Add(max(p.book.cfg.Clock.Now(), p.book.needed.Load()), length), grant.Ceiling)
	t.asked, t.ceiling = now, max(t.ceiling, ceiling)
	return &wire.PermitRequest{Epoch: t.epoch, Sent: int64(now), Length: int64(length), Ceiling: ceiling, Heeded: t.heeded, Prompt: prompt}
}

// accept ends the leases that an answer lists, before any of them can see its permit (L13).
func (p *Pair) accept(a *wire.PermitAnswer, spare bool) {
	if a.Epoch == 0 || a.Epoch != p.support.Grant().Epoch {
		return
	}
	for _, r := range a.Revoked {
		p.book.cfg.Revoked(r.Range, r.Term)
	}
	if awaited := p.take(a, spare); awaited {
		p.book.Stir()
	}
}

// take publishes a permit, and reports whether a request may be waiting for it.
func (p *Pair) take(a *wire.PermitAnswer, spare bool) (awaited bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	t, now := &p.taking, p.book.cfg.Mono()
	if a.Epoch != t.epoch {
		return false
	}
	sent, length := time.Duration(a.Sent), time.Duration(a.Length)
	t.heeded = max(t.heeded, a.Revocations)
	t.time(sent, now, time.Duration(a.Held))
	// The two monotonic clocks may differ by 2%.
	old, next := p.held.Load(), &lease.Permit{Epoch: a.Epoch, Until: sent + length/50*49, Margin: max(min(t.tripsTime(), length)/2, leastMargin), Ceiling: a.Ceiling}
	if next.Until > old.Until {
		t.bySpare = spare
	}
	if old.Epoch == next.Epoch {
		next.Until, next.Ceiling = max(next.Until, old.Until), max(next.Ceiling, old.Ceiling)
	}
	p.held.Store(next)
	if t.prompted != 0 && sent >= t.prompted {
		t.prompted = 0
		p.askAgain.Store(0)
		return true
	}
	return t.prompted != 0
}

// time notes a round trip, unless it overlaps the last.
func (t *taking) time(sent, now, held time.Duration) {
	if sent < t.timed {
		return
	}
	trip := now - sent - held
	if t.timed == 0 {
		t.lastTrip = trip
	}
	t.trip, t.lastTrip = min(trip, t.lastTrip), trip
	faded := time.Duration(float64(t.peak) * math.Exp2(-(now-t.timed).Seconds()/peakHalfLife.Seconds()))
	t.peak, t.timed = max(faded, min(t.trip, highestPeak)), now
}
