package lease

import "github.com/tallowmere/waybill/api/wire"

// Weight is what one voter adds to a decision.
type Weight uint8

// A voter is in doubt from its start until it is vouched for, since its disk may be an old one (R6).
const (
	Silent Weight = iota
	// Lost is a voter whose disk is gone for good.
	Lost
	Doubtful
	Sure
)

// Zones returns a store's zone, which may be empty, and whether that is known. A nil one puts no store in any zone.
type Zones func(wire.StoreID) (zone string, known bool)

// Together reports whether two stores' disks may be put back at once, as those of one zone may.
func (z Zones) Together(a, b wire.StoreID) bool {
	if a == b || z == nil {
		return a == b
	}
	ofA, knownA := z(a)
	ofB, knownB := z(b)
	return !knownA || !knownB || ofA == ofB && ofA != ""
}

// Decisive reports whether some voters share with every majority of the range a voter that has forgotten nothing, given
// that the disks of at most one zone are old or lost. So they must be a majority, and still meet every other without those of any one zone
// that are in doubt. Of three, that takes two that are sure, or all. Where one is lost, those of other zones are taken at their word.
func Decisive(d *wire.Descriptor, zones Zones, weight func(wire.StoreID) Weight) bool {
	half := func(own wire.Replica_Role) bool {
		var by [Sure + 1][]wire.StoreID
		all := 0
		for _, r := range d.Replicas {
			if r.Role == wire.Replica_VOTER || r.Role == own {
				w := weight(r.Store)
				by[w], all = append(by[w], r.Store), all+1
			}
		}
		heard := len(by[Sure]) + len(by[Doubtful])
		return 2*heard > all && (len(by[Silent]) == 0 || 2*(heard-zones.mostOld(by[Doubtful], by[Lost])) >= all)
	}
	return half(wire.Replica_INCOMING) && half(wire.Replica_OUTGOING)
}

// mostOld returns how many of the stores in doubt may have old disks at once, beside those that are lost.
func (z Zones) mostOld(doubtful, lost []wire.StoreID) (most int) {
	beside := func(store wire.StoreID, others []wire.StoreID) (n int) {
		for _, other := range others {
			if z.Together(store, other) {
				n++
			}
		}
		return n
	}
	for _, store := range doubtful {
		if beside(store, lost) == len(lost) {
			most = max(most, beside(store, doubtful))
		}
	}
	return most
}

// WeightOf returns the weight of a voter, which may have been heard, and may be in doubt.
func WeightOf(p Peer, heard, doubtful bool) Weight {
	switch {
	case p.Lost():
		return Lost
	case !heard:
		return Silent
	case doubtful:
		return Doubtful
	}
	return Sure
}
