package balance

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func TestDealGivesFewerRangesToAStoreThatHoldsMuch(t *testing.T) {
	const ranges, gib = 60, 1 << 30
	for name, test := range map[string]struct {
		room []float64
		// The last stores are slow.
		slow int
		// want, unless nil, is each store's replicas. No store may get more than its room.
		want []int
	}{
		"all have room":        {room: []float64{60, 900, 900, 900, 900, 900}, want: []int{30, 30, 30, 30, 30, 30}},
		"and one is slow":      {room: []float64{900, 900, 900, 900, 900, 900}, slow: 1, want: []int{36, 36, 36, 36, 36, 0}},
		"room is not known":    {room: []float64{1, 0, 900, 900, 900, 900}, want: []int{30, 30, 30, 30, 30, 30}},
		"one holds much":       {room: []float64{5, 40, 40, 40, 40, 40}},
		"one disk is large":    {room: []float64{5, 30, 30, 30, 30, 900}},
		"only with slow disks": {room: []float64{25, 25, 25, 50, 50, 50}, slow: 3},
	} {
		var stores []Store
		for i, room := range test.room {
			stores = append(stores, Store{ID: wire.StoreID(i + 1), Live: true, Room: room * gib, Slow: i >= len(test.room)-test.slow})
		}
		homes, got := NewCluster(stores, simLimits).Deal(ranges, ranges*gib), make([]int, len(stores))
		require.Len(t, homes, ranges, name)
		for _, home := range homes {
			require.False(t, stores[home[0]-1].Slow, name)
			for _, store := range home {
				got[store-1]++
			}
		}
		if test.want != nil {
			require.Equal(t, test.want, got, name)
			continue
		}
		for i, room := range test.room {
			require.LessOrEqual(t, float64(got[i]), room, "%s: %v", name, got)
		}
	}
}

func TestBalanceDoesNotFillACrampedDisk(t *testing.T) {
	const gib = 1 << 30
	var ranges []Range
	for id := range uint64(60) {
		ranges = append(ranges, Range{Descriptor: &wire.Descriptor{Id: id, Replicas: []*wire.Replica{{Store: 1}, {Store: 2}, {Store: 3}}}, Bytes: float64(1+id%2*8) * gib})
	}
	for room, moves := range map[float64]bool{10 * gib: false, 400 * gib: true} {
		var stores []Store
		for id := range wire.StoreID(3) {
			stores = append(stores, Store{ID: id + 1, Live: true, Replicas: len(ranges), Bytes: 300 * gib, Room: 1000 * gib})
		}
		stores = append(stores, Store{ID: 4, Live: true, Room: room})
		plan := NewPlanner(1, rand.New(rand.NewPCG(1, 2))).Plan(0, NewCluster(stores, simLimits), ranges, false)
		require.Equal(t, moves, len(plan) > 0, room)
	}
}

// A job's ranges are empty when they are dealt, and stay so for a while.
func TestBalanceDoesNotUndoADealBeforeItsRangesAreFilled(t *testing.T) {
	const gib = 1 << 30
	var ranges []Range
	for id := range uint64(60) {
		ranges = append(ranges, Range{Descriptor: &wire.Descriptor{Id: id, Replicas: []*wire.Replica{{Store: 1}, {Store: 2}, {Store: 3}}}})
	}
	for room, moves := range map[float64]bool{2 * gib: false, 100 * gib: true} {
		stores := []Store{{ID: 4, Live: true, Room: room}}
		for id := range wire.StoreID(3) {
			stores = append(stores, Store{ID: id + 1, Live: true, Replicas: len(ranges), Room: 1000 * gib})
		}
		plan := NewPlanner(1, rand.New(rand.NewPCG(1, 2))).Plan(0, NewCluster(stores, simLimits), ranges, false)
		require.Equal(t, moves, len(plan) > 0, room)
	}
}
