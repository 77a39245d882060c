package balance

import (
	"bytes"
	"slices"
)

const (
	// finestShare is the part of a store's mean work, as a divisor, that one range may always carry.
	// Smaller pieces would not level the stores any better, and would batch their writes less well.
	finestShare = 8
	// maxPieces is how many pieces a range is cut into at once.
	maxPieces = 8
	// leastSample is the fewest keys that a split can be chosen from.
	leastSample = 16
)

// Overload returns how many times the load at which it should split a range has, from its requests and entries a second.
func (c *Cluster) Overload(requests, entries float64) float64 {
	overload := requests / c.limits.SplitLoad
	if share := c.work.mean / finestShare; share > 0 {
		overload = min(overload, (LeaseWork(requests, entries)+applyCost*entries)/share)
	}
	return overload
}

// Cuts chooses where to split a range that has overload times the load it should, from the keys of some
// of its requests in the order that they came.
//
// If the keys run one way, as a queue's do, no cut can divide the requests to come. Cuts then gives the
// latest key, and says that this only cuts the busy tail off the rest.
func Cuts(sample [][]byte, overload float64) (cuts [][]byte, tail bool) {
	if len(sample) < leastSample {
		return nil, false
	}
	if runs(sample) {
		return sample[len(sample)-1:], true
	}
	sorted := slices.SortedFunc(slices.Values(sample), bytes.Compare)
	share, least := len(sorted)/min(int(overload)+1, maxPieces), len(sorted)/10
	for begin, i := 0, 0; len(sorted)-i >= least; {
		same := 1
		for i+same < len(sorted) && bytes.Equal(sorted[i], sorted[i+same]) {
			same++
		}
		// A piece ends once it has its share, or just before a key that has one by itself.
		if i-begin >= least && (i-begin >= share && len(sorted)-i >= share/2 || same >= share) {
			cuts, begin = append(cuts, sorted[i]), i
		}
		i += same
	}
	return cuts, false
}

// runs reports whether nearly all of a sample's later keys lie to one side of nearly all its earlier ones.
func runs(sample [][]byte) bool {
	early := slices.SortedFunc(slices.Values(sample[:len(sample)/2]), bytes.Compare)
	late := slices.SortedFunc(slices.Values(sample[len(sample)/2:]), bytes.Compare)
	stray := len(early) / 10
	below := func(a, b [][]byte) bool { return bytes.Compare(a[len(a)-1-stray], b[stray]) < 0 }
	return below(early, late) || below(late, early)
}
