package route

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func TestAThousandNodesEachTalkToFewOthers(t *testing.T) {
	var all []wire.StoreID
	for number := range uint32(1000) {
		if number%97 != 0 { // Some are dead.
			all = append(all, wire.NewStoreID(number+1, number%3))
		}
	}
	grids := map[wire.StoreID]grid{}
	for i, self := range all {
		grids[self] = newGrid(self, slices.Delete(slices.Clone(all), i, i+1))
	}
	for self, g := range grids {
		direct := len(all) - 1
		for holder, corners := range g {
			for _, corner := range corners {
				_, far := g[corner]
				if _, farther := grids[corner][holder]; corner != 0 && (far || farther) {
					t.Fatalf("from %d to %d, the corner %d is no neighbour of both", self, holder, corner)
				}
			}
			if corners != [2]wire.StoreID{} {
				direct--
			}
		}
		require.LessOrEqual(t, direct, 70)
	}
}
