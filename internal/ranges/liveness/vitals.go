package liveness

import (
	"time"

	"github.com/tallowmere/waybill/api/wire"
)

// Heartbeats time the disk and the links, and carry each store's vitals to its peers. Package slowness judges them.

// vitals is what a store tells its peers with each request.
type vitals struct {
	// writeTime is how long the last note took.
	writeTime time.Duration
	told      *wire.Vitals
}

// Pulse is what heartbeats show of a store that shares ranges with this one.
type Pulse struct {
	Store       wire.StoreID
	Incarnation uint64
	// Heard is when a request or an answer last came from it, on Table.Mono.
	Heard time.Duration
	// Request is nil, and RoundTrip zero, unless there is a recent one.
	Request   *wire.SupportRequest
	RoundTrip time.Duration
}

func (m *machine) pulses(now instant) (write time.Duration, pulses []Pulse) {
	write = m.vitals.writeTime
	if m.writing != nil {
		write = max(write, now.mono-m.writing.began)
	}
	for _, p := range m.peers {
		if !p.wanted {
			continue
		}
		s := &p.session
		pulse := Pulse{Store: p.id, Incarnation: p.seen.echo().GetIncarnation(), Heard: max(s.receivedAt, s.clock.Received)}
		if now.mono-s.receivedAt < Period {
			pulse.Request = s.request
		}
		if s.clock.Received != 0 && now.mono-s.clock.Received < Period {
			pulse.RoundTrip = max(s.clock.Received-s.clock.Sent, 1)
		}
		pulses = append(pulses, pulse)
	}
	return write, pulses
}

// Pulses returns how long this store's latest write took, or has taken so far, and what it knows of its peers.
func (t *Table) Pulses() (write time.Duration, peers []Pulse) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.machine.pulses(t.now())
}

// Tell sets the vitals that go with each request from now on. They must not be changed afterwards.
func (t *Table) Tell(v *wire.Vitals) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.machine.vitals.told = v
}

// SetSlow says whether this store should hold no lease.
func (t *Table) SetSlow(slow bool) { t.slow.Store(slow) }

// Slow returns that. It takes no lock.
func (t *Table) Slow() bool { return t.slow.Load() }

// Slow reports whether the peer last said that it should hold no lease.
func (p *Peer) Slow() bool { return p.view.Load().slow }

// A disk is quick unless a write has taken slowWriteTime within quickAfter.
const slowWriteTime, quickAfter = 50 * time.Millisecond, 5 * time.Second

// QuickDisk reports whether the peer's is, by what it has told.
func (p *Peer) QuickDisk(now time.Duration) bool {
	last := p.view.Load().slowWrite
	return last == 0 || now >= last+quickAfter
}

// Pace returns about how long a slow peer may take over a message that needs a sync, even with no backlog. It is zero for any other.
func (p *Peer) Pace() time.Duration { return p.view.Load().pace }

// paceOf goes by what a store has told. Its timers are late by half of each time that it stands still, and an answer may meet two.
func paceOf(r *wire.SupportRequest) time.Duration {
	const longest = time.Second
	v := r.GetVitals()
	if !v.GetSlow() {
		return 0
	}
	within := func(told int64) time.Duration { return min(max(time.Duration(told), 0), longest) }
	return min(4*within(v.Lateness)+within(r.WriteTime)+within(v.RoundTrip), longest)
}
