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

// Decisive reports whether some voters share with every majority of the range a voter that has forgotten nothing, given
// that at most one disk is old or lost. So they must be a majority, and still meet every other without any one that is in doubt.
// Of three, that takes two that are sure, or all. Where one is lost, the others are taken at their word.
func Decisive(d *wire.Descriptor, weight func(wire.StoreID) Weight) bool {
	half := func(own wire.Replica_Role) bool {
		var n [Sure + 1]int
		all := 0
		for _, r := range d.Replicas {
			if r.Role == wire.Replica_VOTER || r.Role == own {
				n[weight(r.Store)]++
				all++
			}
		}
		heard := n[Sure] + n[Doubtful]
		return 2*heard > all && (n[Doubtful] == 0 || n[Lost] > 0 || heard == all || 2*(heard-1) >= all)
	}
	return half(wire.Replica_INCOMING) && half(wire.Replica_OUTGOING)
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
