package liveness

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

// The stores that share ranges may be few, or none, and a minority of the cluster can be a majority of them (T3).
// So a store makes up their number with witnesses, which are members that it asks only for the time. It has no session with
// them, so nothing but the time depends on a witness.
//
// A minority of a large cluster can still be a majority of such a sample. So the sample only keeps a time that a majority of all
// members has shown, and any doubt of that makes them all witnesses for as long as it lasts.

const (
	// compared is how many other clocks a store goes by, if the cluster has so many. That is the rest of a cell,
	// so a store with many ranges needs few witnesses or none.
	compared = 11
	// mostWitnesses bounds those of the sample. It includes the absent ones, which are still asked.
	mostWitnesses = 2 * compared
	// A time source may slew the monotonic clocks of a whole sample too. So the other members take turns of roveEvery as one more witness.
	roveEvery = 10 * time.Second
	// A silent witness is absent after shortSilence if a majority is heard without it. Fewer cannot tell who is cut off, and
	// take longSilence, lest nodes that are gone for good leave the time unconfirmed for ever.
	shortSilence, longSilence = time.Minute, time.Hour
)

type witnesses struct {
	chosen []*witness
	// members is how many there were to choose from, with this store.
	members uint32
	// partial says that some members are neither peers nor chosen.
	partial bool
	// absent holds those that do not count until they answer again. It is durable, so that no restart waits for a node long dead.
	absent map[wire.StoreID]bool
}

type witness struct {
	id      wire.StoreID
	reading *wire.ClockReading // the latest, or nil
	sample  clockSample
	// silentSince is when it last answered, or was chosen.
	silentSince time.Duration
	// extra says that it is not of the sample, and roving that it is the one of those whose turn it is.
	extra, roving bool
}

func (ws *witnesses) find(id wire.StoreID) *witness {
	if i := slices.IndexFunc(ws.chosen, func(w *witness) bool { return w.id == id }); i >= 0 {
		return ws.chosen[i]
	}
	return nil
}

// inRingOrder returns the other members as they follow a store in a ring that mixes zones and cells. So each is asked by about
// as many as it asks.
func inRingOrder(self wire.StoreID, members []wire.StoreID) []wire.StoreID {
	const golden = 0x9e3779b9
	distance := func(id wire.StoreID) uint32 { return (wire.NodeOf(id) - wire.NodeOf(self)) * golden }
	ring := slices.DeleteFunc(slices.Clone(members), func(id wire.StoreID) bool { return id == self })
	slices.SortFunc(ring, func(a, b wire.StoreID) int { return cmp.Compare(distance(a), distance(b)) })
	return ring
}

func (m *machine) chooseWitnesses(now instant, members []wire.StoreID) (ids []wire.StoreID) {
	ws := &m.bound.witnesses
	m.noteAbsences(now)
	lacking := compared
	for _, p := range m.peers {
		if p.wanted && !p.lost && p != m.self {
			lacking--
		}
	}
	ring := slices.DeleteFunc(inRingOrder(m.self.id, members), func(id wire.StoreID) bool { return m.byID[id] != nil && m.byID[id].wanted })
	sampled := 0
	for ; lacking > 0 && sampled < min(len(ring), mostWitnesses); sampled++ {
		if !ws.absent[ring[sampled]] {
			lacking--
		}
	}
	rover, everyone := sampled+int(now.mono/roveEvery)%max(len(ring)-sampled, 1), m.doubtsSample(now)
	var chosen []*witness
	for i, id := range ring {
		if i < sampled || i == rover || everyone {
			w := cmp.Or(ws.find(id), &witness{id: id, silentSince: now.mono})
			w.extra, w.roving = i >= sampled, i == rover
			chosen, ids = append(chosen, w), append(ids, id)
		}
	}
	ws.chosen, ws.members, ws.partial = chosen, uint32(len(members)), len(chosen) < len(ring)
	maps.DeleteFunc(ws.absent, func(id wire.StoreID, _ bool) bool { return !slices.Contains(ids, id) })
	return ids
}

// doubtsSample reports whether all members must be asked: they have yet to tell this store the time, its clock has left
// that time or is outvoted, or the rover or over a quarter of the sample disagree with it.
func (m *machine) doubtsSample(now instant) bool {
	b := &m.bound
	if b.vetted == 0 || !m.clockOK || time.Duration(hlc.Add(now.clock, Period)-hlc.Add(b.vetted, now.mono)).Abs() > hlc.MaxOffset {
		return true
	}
	heard, against := 0, 0
	for c := range m.otherClocks(now) {
		if c.roving && c.sample.disagrees(now) {
			return true
		}
		if !c.extra && c.sample.recent(now) {
			if heard++; c.sample.disagrees(now) {
				against++
			}
		}
	}
	return 4*against > heard
}

// noteAbsences counts nobody out while this store's own clock is in question.
func (m *machine) noteAbsences(now instant) {
	b := &m.bound
	for c := range m.otherClocks(now) {
		if c.ceiling != 0 {
			delete(b.witnesses.absent, c.store)
		}
	}
	heard, all := m.readings(now)
	if len(heard) == 1 || !b.bridged || hlc.Add(now.clock, Period-hlc.MaxOffset) > b.at(now.mono) {
		return
	}
	patience := longSilence
	if len(heard) > all/2 {
		patience = shortSilence
	}
	for _, w := range b.witnesses.chosen {
		if now.mono-w.silentSince >= patience {
			b.witnesses.absent[w.id] = true
		}
	}
}

func (m *machine) hearWitness(now instant, id wire.StoreID, sent time.Duration, r *wire.ClockReading) {
	w := m.bound.witnesses.find(id)
	if w == nil {
		return
	}
	w.reading, w.sample, w.silentSince = r, clockSample{wall: r.Wall, sent: sent, received: now.mono}, now.mono
	m.judgeClock(now)
	m.catchUpBound(now)
	m.flush(now)
}

// ChooseWitnesses returns the members whose clocks must be read, more than once in each Period. They count from now on, heard or
// not. It is to be called about as often.
func (t *Table) ChooseWitnesses(members []wire.StoreID) (witnesses []wire.StoreID) {
	t.step(func(now instant) { witnesses = t.machine.chooseWitnesses(now, members) })
	return witnesses
}

// HearWitness takes a witness's ReadClock, which was asked for at sent on Mono.
func (t *Table) HearWitness(id wire.StoreID, sent time.Duration, r *wire.ClockReading) {
	t.step(func(now instant) { t.machine.hearWitness(now, id, sent, r) })
}

// ReadClock answers a store that has this one for a witness.
func (t *Table) ReadClock() *wire.ClockReading {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.now()
	r := &wire.ClockReading{Wall: now.wall, Members: t.machine.bound.witnesses.members}
	r.Ceiling, r.ClockConfirmed, r.SetBackFrom = t.machine.ownReading(now)
	return r
}
