package balance

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
)

// A store's fill is the part of its capacity that its replicas take, and its capacity is what they take when writes
// are refused. Other files only make the capacity smaller, so a disk that is mostly theirs still takes replicas.
//
// Placement keeps to lines below that limit. Each line at which a store gives lies above the one up to which it
// takes, so that no replica goes back and forth.
const (
	// Up to easyFill, a disk's size does not matter. Beyond it, disks fill in step: balance leaves a store at most fillStep
	// above the cluster's fill, and one that is two steps above it sheds.
	easyFill, fillStep = 0.35, 0.05
	// Whatever the cluster's fill, balance stops at balanceLine and repair at repairLine.
	balanceLine, repairLine = 0.80, 0.85
	// Above urgentLine, a store sheds even at the cost of a range's spread over zones.
	urgentLine = 0.90
	// A lost zone is rebuilt in the others only if they end below zoneLine.
	zoneLine = 0.65
)

func (s *Store) capacity() float64 { return s.Bytes + s.Room }

// fillWith returns the store's fill with some more bytes, which is zero if its room is not known.
func (s *Store) fillWith(bytes float64) float64 {
	switch {
	case s.Full:
		return 1
	case s.Room == 0:
		return 0
	}
	return (s.Bytes + bytes) / s.capacity()
}

// TakesRepairs reports whether the store has any room for replicas that must move.
func (s *Store) TakesRepairs() bool { return s.fillWith(0) < repairLine }

// Crowded reports whether the store is too full for any others.
func (s *Store) Crowded() bool { return s.fillWith(0) >= balanceLine }

// fillOf returns the fill of some stores together, or zero if the room of one is not known.
func fillOf(stores []*store) float64 {
	var bytes, capacity float64
	for _, s := range stores {
		if s.Room == 0 {
			return 0
		}
		bytes, capacity = bytes+s.Bytes, capacity+s.capacity()
	}
	return bytes / max(capacity, 1)
}

// welcomeLine is the fill up to which a store takes replicas that need not move.
func (c *Cluster) welcomeLine() float64 { return min(max(c.fill, easyFill)+fillStep, balanceLine) }

// welcomes reports whether a store has the room for a replica that need not move.
func (r *planning) welcomes(s *store, c *candidate) bool {
	return s.fillWith(r.gave[s].bytes+c.Bytes) <= r.cluster.welcomeLine()
}

// shedFill moves replicas off this store while its disk is fuller than the others'. It does not wait for calm, since
// disks fill fastest when there is none.
func (r *planning) shedFill() {
	fill := func() float64 { return r.self.fillWith(r.bytes - r.self.Bytes) }
	over := func() bool { return fill() > r.cluster.welcomeLine()+fillStep && r.mayMoveReplica() }
	if !over() {
		return
	}
	var movable []*candidate
	for i := range r.idle {
		if c := &r.idle[i]; !c.taken && c.healthy() {
			movable = append(movable, c)
		}
	}
	movable = movable[:min(len(movable), maxTries)]
	// Those that are written most are those that would go on filling the disk.
	slices.SortFunc(movable, func(a, b *candidate) int {
		return cmp.Or(cmp.Compare(b.Writes, a.Writes), cmp.Compare(b.Bytes, a.Bytes))
	})
	for _, c := range movable {
		if !over() {
			return
		}
		to := cmp.Or(r.replacement(c.home, c, r.self), r.replacement(&r.cluster.all, c, r.self))
		if to == nil && fill() > urgentLine {
			to = r.placeIn(&r.cluster.all, c, without(c.voters, r.self), 1, welcome)
		}
		r.giveUp(c, to, "this node's disk is filling")
	}
}

// awaitsZone reports whether a gone store's replicas are left for it to come back to. That is so if its zone is
// lost, and the others lack ample room. A zone nearly always returns, and its third of the data would fill them.
func (r *planning) awaitsZone(gone *store) bool {
	if !r.cluster.awayWithZone(gone) {
		return false
	}
	// A range that lacks one replica grows by half. This store's own replicas show how many still do, so the estimate
	// stays the same while the rebuilding goes on.
	return r.cluster.fill*(1+r.shortBytes/max(r.ownBytes, 1)/(Replicas-1)) > zoneLine
}

// awayWithZone reports whether a store is silent in a lost zone, and could come back with it.
func (c *Cluster) awayWithZone(s *store) bool {
	return c.lostZones[s.Zone] && !s.Live && !s.Leaving && c.byNode[wire.NodeOf(s.ID)] == s
}

// LostZones returns the zones in which most stores are silent, so that the first to come back change nothing.
// A zone of one store is lost only if too few others are left.
func LostZones(stores []Store) map[string]bool {
	live, silent, lost := map[string]int{}, map[string]int{}, map[string]bool{}
	for _, s := range stores {
		if s.Live {
			live[s.Zone]++
		} else if !s.Leaving && s.Zone != "" {
			silent[s.Zone]++
		}
	}
	for zone, count := range silent {
		othersLive := len(live) - min(live[zone], 1)
		if count > live[zone] && othersLive > 0 && (count > 1 || othersLive < Replicas) {
			lost[zone] = true
		}
	}
	return lost
}
