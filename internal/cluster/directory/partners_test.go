package directory

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// followers returns who follows each of the stores, of which some cannot be reached.
func followers(all []wire.StoreID, failing func(wire.StoreID) bool) map[wire.StoreID][]wire.StoreID {
	followed := map[wire.StoreID][]wire.StoreID{}
	for i, self := range all {
		for _, partner := range partners(self, slices.Delete(slices.Clone(all), i, i+1), failing) {
			if !failing(self) && !failing(partner) {
				followed[partner] = append(followed[partner], self)
			}
		}
	}
	return followed
}

// steps returns how many it takes for one store's news to reach all that it ever does, and how many those are.
func steps(followed map[wire.StoreID][]wire.StoreID, from wire.StoreID) (n, reached int) {
	heard := map[wire.StoreID]bool{from: true}
	for front := []wire.StoreID{from}; ; n++ {
		var next []wire.StoreID
		for _, store := range front {
			for _, follower := range followed[store] {
				if !heard[follower] {
					heard[follower], next = true, append(next, follower)
				}
			}
		}
		if front = next; len(front) == 0 {
			return n, len(heard)
		}
	}
}

func TestNewsReachesAllInFewStepsAndNoNodeIsAHub(t *testing.T) {
	for _, size := range []int{2, 3, 5, 120, 1000} {
		for _, oneIn := range []wire.StoreID{1 << 20, 10} {
			failing := func(store wire.StoreID) bool { return store%oneIn == 0 }
			var all []wire.StoreID
			for i := range size {
				all = append(all, wire.StoreID(i+1))
			}
			followed, working, most := followers(all, failing), slices.DeleteFunc(all, failing), 0
			for _, store := range working {
				n, reached := steps(followed, store)
				require.Equal(t, len(working), reached)
				require.LessOrEqual(t, len(followed[store]), 2*rings)
				most = max(most, n)
			}
			t.Logf("%d of %d nodes: at most %d steps", len(working), size, most)
			require.LessOrEqual(t, most, 11)
		}
	}
}
