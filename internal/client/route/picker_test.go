package route

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func TestPickerInOnePass(t *testing.T) {
	says := func(holder wire.StoreID, term uint64) *wire.Route { return routeOf(1, "a", "z", 1, holder, term) }
	for name, test := range map[string]struct {
		down    []wire.StoreID
		answers map[wire.StoreID]*wire.Route
		want    []hop
	}{
		"a circle asks each store once": {
			answers: map[wire.StoreID]*wire.Route{1: says(3, 5), 3: says(2, 5), 2: says(1, 5)},
			want:    []hop{{store: 1}, {store: 3}, {store: 2}},
		},
		"a later term is followed back to a store already asked": {
			answers: map[wire.StoreID]*wire.Route{1: says(2, 6), 2: says(1, 7), 3: says(1, 7)},
			want:    []hop{{store: 1}, {store: 2}, {store: 1}, {store: 3}},
		},
		"a holder that holds nothing is left for the others": {
			answers: map[wire.StoreID]*wire.Route{1: says(0, 0), 2: says(1, 5), 3: says(1, 5)},
			want:    []hop{{store: 1}, {store: 2}, {store: 3}},
		},
		"a holder that names itself is not left for the others": {
			answers: map[wire.StoreID]*wire.Route{1: says(1, 5)},
			want:    []hop{{store: 1}},
		},
		"a replica that names an unreachable holder forwards": {
			down:    []wire.StoreID{1},
			answers: map[wire.StoreID]*wire.Route{2: says(1, 5), 3: says(1, 5)},
			want:    []hop{{store: 2}, {store: 2, forward: true}, {store: 3}},
		},
		"any node forwards if no replica can be reached": {
			down: []wire.StoreID{1, 2, 3},
			want: []hop{{forward: true}},
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := picker{route: says(1, 5)}
			reachable := func(store wire.StoreID) bool { return !slices.Contains(test.down, store) }
			var got []hop
			for h, ok := c.next(reachable); ok && len(got) < 10; h, ok = c.next(reachable) {
				got = append(got, h)
				c.redirected(h, test.answers[h.store])
			}
			require.Equal(t, test.want, got)
		})
	}
}

func TestLostCallLooksItsRouteUpAtOnceAndThenSeldom(t *testing.T) {
	c := picker{route: routeOf(1, "a", "z", 1, 1, 1)}
	var passes []int
	for range 2 * refreshPasses {
		if c.endPass() {
			passes = append(passes, c.pass)
		}
	}
	require.Equal(t, []int{1, 2, 3, 4, 5, 6, 7, 8, 12, 24}, passes)
}

func routeOf(id uint64, start, end string, generation uint64, holder wire.StoreID, term uint64) *wire.Route {
	desc := &wire.Descriptor{Id: id, Start: []byte(start), End: []byte(end), Generation: generation}
	for store := range wire.StoreID(3) {
		desc.Replicas = append(desc.Replicas, &wire.Replica{Store: store + 1})
	}
	return &wire.Route{Range: desc, Holder: holder, Term: term}
}
