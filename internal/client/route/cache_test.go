package route

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallowmere/waybill/api/wire"
)

func routeOf(id uint64, start, end string, generation uint64, holder wire.StoreID, term uint64) *wire.Route {
	desc := &wire.Descriptor{Id: id, Start: []byte(start), End: []byte(end), Generation: generation}
	for store := range wire.StoreID(3) {
		desc.Replicas = append(desc.Replicas, &wire.Replica{Store: store + 1})
	}
	return &wire.Route{Range: desc, Holder: holder, Term: term}
}

func TestCacheFindsRangesInBothDirections(t *testing.T) {
	c := newCache()
	c.learn(routeOf(1, "b", "d", 1, 0, 0), routeOf(2, "d", "f", 1, 0, 0), routeOf(3, "h", "j", 1, 0, 0))
	for key, want := range map[string][2]uint64{
		"a": {0, 0}, "b": {1, 0}, "c": {1, 1}, "d": {2, 1}, "f": {0, 2}, "g": {0, 0}, "h": {3, 0}, "j": {0, 3}, "k": {0, 0},
	} {
		require.Equal(t, want[0], c.find([]byte(key), false).GetRange().GetId(), key)
		require.Equal(t, want[1], c.find([]byte(key), true).GetRange().GetId(), "below "+key)
	}
}

func TestCacheKeepsTheLatestLease(t *testing.T) {
	c := newCache()
	holder := func() wire.StoreID { return c.find([]byte("a"), false).Holder }
	c.learn(routeOf(1, "a", "z", 1, 2, 5), routeOf(1, "a", "z", 1, 1, 4))
	require.EqualValues(t, 2, holder())
	c.learn(routeOf(1, "a", "m", 2, 0, 0))
	require.EqualValues(t, 2, holder(), "a row from the directory names no holder")
	c.move([]*wire.Move{{Range: 1, Holder: 3, Term: 7}, {Range: 1, Holder: 1, Term: 6}, {Range: 9, Holder: 1, Term: 9}})
	require.EqualValues(t, 3, holder())
}

// R5: in whatever order the descriptors of a history of splits arrive, the newest win.
func TestCacheConvergesOnTheHighestGenerations(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		history := []*wire.Route{routeOf(1, "a", "z", 1, 0, 0)}
		current := map[byte]*wire.Route{}
		for key := byte('a'); key < 'z'; key++ {
			current[key] = history[0]
		}
		for _, at := range rapid.SliceOfDistinct(rapid.ByteRange('b', 'y'), rapid.ID).Draw(t, "splits") {
			old := current[at].Range
			left := routeOf(old.Id, string(old.Start), string(at), old.Generation+1, 0, 0)
			right := routeOf(uint64(at), string(at), string(old.End), old.Generation+1, 0, 0)
			for key := old.Start[0]; key < old.End[0]; key++ {
				if current[key] = left; key >= at {
					current[key] = right
				}
			}
			history = append(history, left, right)
		}
		c := newCache()
		for _, route := range rapid.Permutation(history).Draw(t, "order") {
			c.learn(route)
		}
		for key, want := range current {
			require.Same(t, want.Range, c.find([]byte{key}, false).GetRange())
		}
		require.Len(t, c.byID, c.tree.Len())
	})
}
