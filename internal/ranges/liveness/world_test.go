package liveness

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

const (
	worldEpoch = hlc.Timestamp(1_800_000_000 * time.Second)
	worldStep  = 5 * time.Millisecond
)

// A world runs machines against simulated clocks, disks and a network, and checks the invariants
// after every input.
type world struct {
	t      *testing.T
	rng    *rand.Rand
	now    time.Duration
	stores []*store
	events []event
	// route returns the delay of each copy of a heartbeat that arrives.
	route func(from, to *store) []time.Duration
}

type event struct {
	at  time.Duration
	run func()
}

type image struct {
	notes    map[string][]byte
	position uint64
}

func (i image) with(notes []note) image {
	next := image{maps.Clone(i.notes), i.position + 1}
	for _, n := range notes {
		next.notes[n.name] = n.value
	}
	return next
}

type store struct {
	id        wire.StoreID
	m         *machine // nil while down
	disk      image
	syncTime  time.Duration
	startedAt time.Duration
	rate      float64 // of the monotonic clock
	skew      time.Duration
	next      time.Duration
	stale     bool
	paused    bool // its inputs wait
	promised  map[wire.StoreID]*promises
}

// promises is everything that one store ever granted another, across restarts.
type promises struct {
	epoch, lastEnded      uint64
	ceiling, endedCeiling hlc.Timestamp
	received              Grant // the peer's view, in its incarnation
	receiver              *machine
}

func newWorld(t *testing.T, seed uint64, n int) *world {
	w := &world{t: t, rng: rand.New(rand.NewPCG(seed, 1))}
	w.heal()
	for id := range wire.StoreID(n) {
		s := &store{id: id, disk: image{notes: map[string][]byte{}}, rate: 1, promised: map[wire.StoreID]*promises{}}
		for other := range wire.StoreID(n) {
			s.promised[other] = &promises{}
		}
		w.stores = append(w.stores, s)
	}
	for _, s := range w.stores {
		w.restart(s)
	}
	w.run(2 * Tick)
	return w
}

func (w *world) heal() {
	w.route = func(_, _ *store) []time.Duration { return []time.Duration{0} }
}

func (w *world) isolate(s *store) {
	w.route = func(from, to *store) []time.Duration {
		if from == s || to == s {
			return nil
		}
		return []time.Duration{0}
	}
}

func (w *world) instant(s *store) instant {
	wall := hlc.Add(worldEpoch, w.now+s.skew)
	return instant{mono: time.Duration(float64(w.now-s.startedAt) * s.rate), wall: wall, clock: wall, position: s.disk.position}
}

func (w *world) restart(s *store) {
	m, err := newMachine(s.id, func(name string) []byte { return s.disk.notes[name] }, s.disk.position, w.rng.Uint32())
	require.NoError(w.t, err)
	s.m, s.startedAt, s.next = m, w.now, 0
	w.input(s, m.advance)
	w.input(s, func(now instant) { m.want(now, slices.Sorted(maps.Keys(s.promised))) })
}

func (w *world) after(d time.Duration, run func()) {
	w.events = append(w.events, event{w.now + d, run})
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.now += worldStep
		events := w.events
		w.events = nil
		for _, e := range events {
			if e.at <= w.now {
				e.run()
			} else {
				w.events = append(w.events, e)
			}
		}
		for _, s := range w.stores {
			if now := w.instant(s); s.m != nil && !s.paused && now.mono >= s.next {
				w.input(s, s.m.advance)
				s.next = s.m.deadline(now)
			}
		}
	}
}

func (w *world) input(s *store, input func(instant)) {
	if s.paused {
		w.after(0, func() { w.input(s, input) })
		return
	}
	m := s.m
	input(w.instant(s))
	out := m.takeOutput()
	s.stale = s.stale || out.staleBy != nil
	for _, e := range out.messages {
		to := w.stores[e.to]
		w.checkSent(s, e)
		for _, delay := range w.route(s, to) {
			w.after(delay, func() {
				if to.m != nil && to.m.started {
					w.input(to, func(now instant) { to.m.receive(now, s.id, e.heartbeat) })
				}
			})
		}
	}
	if len(out.notes) > 0 {
		w.after(s.syncTime, func() {
			if s.m != m {
				return
			}
			s.disk = s.disk.with(out.notes)
			w.input(s, m.synced)
		})
	}
	for _, other := range w.stores {
		w.checkPromises(s, other)
		w.checkReliance(s, other)
		w.checkReliance(other, s)
	}
}

func (w *world) check(ok bool, s *store, rule string) {
	if !ok {
		w.t.Fatalf("at %v, store %d: %s", w.now, s.id, rule)
	}
}

func (w *world) stored(s *store, name string) *wire.LivenessNote {
	n, err := readNote(func(name string) []byte { return s.disk.notes[name] }, name)
	require.NoError(w.t, err)
	return n
}

func (w *world) checkSent(s *store, e envelope) {
	w.check(w.stored(s, identityNote).Incarnation == e.heartbeat.Incarnation, s, "R4: spoke before its incarnation was durable")
	a, p := e.heartbeat.Answer, s.promised[e.to]
	if a == nil || a.Stale {
		return
	}
	n := w.stored(s, promisesNote)
	w.check(a.Ceiling <= n.Bound, s, "L4: granted a ceiling that is not durable")
	w.check(a.Ceiling >= p.ceiling, s, "L4: a ceiling fell")
	w.check(a.Epoch > p.lastEnded && a.Epoch >= p.epoch, s, "L3: granted under an ended epoch")
	w.check(slices.ContainsFunc(n.Peers, func(k *wire.PeerPosition) bool {
		return k.Store == e.to && k.Incarnation == a.Requester
	}), s, "R4: answered before storing the incarnation")
	if a.Epoch != p.epoch {
		p.lastEnded, p.endedCeiling = p.epoch, p.ceiling
	}
	p.epoch, p.ceiling = a.Epoch, a.Ceiling
}

func (w *world) checkPromises(s, to *store) {
	p, support := s.promised[to.id], s.m.peer(to.id).support
	if support.epoch != p.epoch {
		p.lastEnded, p.endedCeiling = p.epoch, p.ceiling
	}
	if s == to {
		p.epoch, p.ceiling = support.epoch, s.m.self.grant.Ceiling
		w.check(p.ceiling <= w.stored(s, promisesNote).Bound, s, "L4: its own ceiling is not durable")
	}
	w.check(support.ended >= p.endedCeiling && support.ceiling >= p.ceiling, s, "L4: reports less than it granted")
}

// checkReliance checks that a supporter is bound for as long as the holder relies on it.
func (w *world) checkReliance(holder, supporter *store) {
	if holder.m == nil {
		return
	}
	g, p := holder.m.peer(supporter.id).grant, supporter.promised[holder.id]
	if p.receiver == holder.m {
		w.check(g.Ceiling >= p.received.Ceiling, holder, "L4: a received ceiling fell")
		w.check(g.Epoch == 0 || g.Epoch >= p.received.Epoch, holder, "L3: a late answer revived an epoch")
	}
	p.receiver, p.received = holder.m, g
	if supporter.m != nil && g.Epoch != 0 && w.instant(holder).mono < g.Until {
		bound := supporter.m.peer(holder.id).support.epoch == g.Epoch || !supporter.m.settled
		w.check(bound, holder, "L2, L3: relies on support that has ended")
	}
}

// supports reports whether the holder can use the supporter for a read at the present time.
func (w *world) supports(supporter, holder *store) bool {
	p, now := holder.m.peer(supporter.id), w.instant(holder)
	return p.checked() && p.grant.Epoch != 0 && now.mono < p.grant.Until && p.grant.Ceiling > now.clock
}

func (w *world) requireHealthy() {
	for _, a := range w.stores {
		w.check(!a.stale && a.m.time.ClockOK(), a, "is stale or distrusts its clock")
		for _, b := range w.stores {
			w.check(w.supports(b, a), a, "lacks support")
		}
	}
}
