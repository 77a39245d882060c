package clustertime

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
)

const (
	// compared is how many other clocks a store goes by, if the cluster has so many. That is the rest of a cell,
	// so a store with many ranges needs few referees or none.
	compared = 11
	// mostReferees bounds those of the sample. It includes the absent ones, which are still asked.
	mostReferees = 2 * compared
	// A time source may slew the monotonic clocks of a whole sample too. So the other members take turns of roveEvery as one more referee.
	roveEvery = 10 * time.Second
	// A silent referee is absent after shortSilence if a majority is heard without it. Fewer cannot tell who is cut off, and
	// take longSilence, lest nodes that are gone for good leave the time unconfirmed for ever.
	shortSilence, longSilence = time.Minute, time.Hour
)

type referees struct {
	chosen []*referee
	// members is how many there were to choose from, with this store.
	members uint32
	// partial says that some members are neither peers nor chosen.
	partial bool
	// absent holds those that do not count until they answer again. It is durable, so that no restart waits for a node long dead.
	absent map[wire.StoreID]bool
}

type referee struct {
	id      wire.StoreID
	reading *wire.ClockReading // the latest, or nil
	sample  Sample
	// silentSince is when it last answered, or was chosen.
	silentSince time.Duration
	// extra says that it is not of the sample, and roving that it is the one of those whose turn it is.
	extra, roving bool
}

func (ws *referees) find(id wire.StoreID) *referee {
	if i := slices.IndexFunc(ws.chosen, func(w *referee) bool { return w.id == id }); i >= 0 {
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

// ChooseReferees returns the members whose clocks must be read, more than once in each Period. They count from now on, heard or
// not. It is to be called about as often.
func (k *Keeper) ChooseReferees(now Instant, members []wire.StoreID) (ids []wire.StoreID) {
	ws := &k.referees
	k.noteAbsences(now)
	lacking := compared
	for i := range k.store.PeerCount() {
		if p := k.store.PeerAt(i); p.Wanted && !p.Lost {
			lacking--
		}
	}
	ring := slices.DeleteFunc(inRingOrder(k.self, members), func(id wire.StoreID) bool { return k.store.Peer(id).Wanted })
	sampled := 0
	for ; lacking > 0 && sampled < min(len(ring), mostReferees); sampled++ {
		if !ws.absent[ring[sampled]] {
			lacking--
		}
	}
	rover, everyone := sampled+int(now.Mono/roveEvery)%max(len(ring)-sampled, 1), k.doubtsSample(now)
	var chosen []*referee
	for i, id := range ring {
		if i < sampled || i == rover || everyone {
			w := cmp.Or(ws.find(id), &referee{id: id, silentSince: now.Mono})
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
func (k *Keeper) doubtsSample(now Instant) bool {
	b := &k.bound
	if b.vetted == 0 || !k.clockOK || time.Duration(hlc.Add(now.Clock, Period)-hlc.Add(b.vetted, now.Mono)).Abs() > hlc.MaxOffset {
		return true
	}
	heard, against := 0, 0
	for c := range k.otherClocks(now) {
		if c.roving && c.sample.disagrees(now) {
			return true
		}
		if !c.extra && c.sample.recent(now) {
			heard++
			if c.sample.disagrees(now) {
				against++
			}
		}
	}
	return 4*against > heard
}

// noteAbsences counts nobody out while this store's own clock is in question.
func (k *Keeper) noteAbsences(now Instant) {
	b := &k.bound
	for c := range k.otherClocks(now) {
		if c.ceiling != 0 {
			delete(k.referees.absent, c.store)
		}
	}
	heard, all := k.readings(now)
	if len(heard) == 1 || !b.bridged || hlc.Add(now.Clock, Period-hlc.MaxOffset) > b.at(now.Mono) {
		return
	}
	patience := longSilence
	if len(heard) > all/2 {
		patience = shortSilence
	}
	for _, w := range k.referees.chosen {
		if now.Mono-w.silentSince >= patience {
			k.referees.absent[w.id] = true
		}
	}
}

// HearReferee takes a reading that was asked for at sent, unless the store is no longer a referee. Judge and Weigh should follow.
func (k *Keeper) HearReferee(now Instant, id wire.StoreID, sent time.Duration, r *wire.ClockReading) (taken bool) {
	w := k.referees.find(id)
	if w == nil {
		return false
	}
	w.reading, w.sample, w.silentSince = r, Sample{Wall: r.Wall, Sent: sent, Received: now.Mono}, now.Mono
	return true
}
