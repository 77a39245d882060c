package directory

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
)

const (
	// rings is how many nodes each follows, and so how many follow it.
	rings = 3
	// mostFailing bounds the nodes that are passed over in each ring.
	mostFailing = 3
)

// partners picks whom a node follows among the live others. The members stand in several rings, each in an order
// of its own, and a node follows the next in each. One ring alone takes all news to everyone, and together they
// do so in a number of steps that grows with the logarithm of the cluster's size. A member that comes or goes
// changes only its neighbours' choice.
//
// A node that cannot be reached is still tried, and the one after it stands in meanwhile.
func partners(self wire.StoreID, others []wire.StoreID, failing func(wire.StoreID) bool) (chosen []wire.StoreID) {
	others = slices.Clone(others)
	for ring := range uint64(rings) {
		own := place(ring, self)
		for passed := 0; len(others) > 0 && passed <= mostFailing; passed++ {
			next := slices.MinFunc(others, func(a, b wire.StoreID) int { return cmp.Compare(place(ring, a)-own, place(ring, b)-own) })
			chosen, others = append(chosen, next), slices.DeleteFunc(others, func(s wire.StoreID) bool { return s == next })
			if !failing(next) {
				break
			}
		}
	}
	return chosen
}

// place is where a node stands in a ring, by the finaliser of SplitMix64. All nodes must agree on it.
func place(ring uint64, store wire.StoreID) uint64 {
	x := ring<<32 | uint64(wire.NodeOf(store))
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
