package balance

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// afterLoss has lost store 3. Store 4 is in its zone, and has so much room. Store 5 shares a zone with store 1.
func afterLoss(room float64) []Store {
	return []Store{
		{ID: 1, Zone: "a", Live: true}, {ID: 2, Zone: "b", Live: true}, {ID: 3, Zone: "c", Gone: true},
		{ID: 4, Zone: "c", Live: true, Room: room}, {ID: 5, Zone: "a", Live: true, Room: 500},
	}
}

func shortRanges(count uint64) (ranges []Range) {
	for id := range count {
		d := &wire.Descriptor{Id: id + 1, Replicas: []*wire.Replica{{Store: 1}, {Store: 2}, {Store: 3}}}
		ranges = append(ranges, Range{Descriptor: d, Held: true, Bytes: 8})
	}
	return ranges
}

func TestHoldersThatRepairAtOnceDoNotSpendTheSameRoom(t *testing.T) {
	for room := 10.0; room < 200; room += 5 {
		left := room
		for _, holder := range []wire.StoreID{1, 2} {
			plan := NewPlanner(holder, rand.New(rand.NewPCG(1, 2))).Plan(0, NewCluster(afterLoss(room), simLimits), shortRanges(8), false)
			require.Len(t, plan, 8)
			for _, m := range plan {
				if m.Add == 4 {
					left -= m.bytes
				}
			}
		}
		require.GreaterOrEqual(t, left, 8.0, room)
	}
}

func TestStoreThatAReplicaFailedToReachIsALastResort(t *testing.T) {
	p, stores := NewPlanner(1, rand.New(rand.NewPCG(1, 2))), afterLoss(500)
	var now time.Duration
	failAfter := func(took time.Duration) wire.StoreID {
		plan := p.Plan(now, NewCluster(stores, simLimits), shortRanges(1), false)
		require.Len(t, plan, 1)
		p.Done(now+took, plan[0], false)
		now += took + failureRest
		return plan[0].Add
	}
	require.EqualValues(t, 4, failAfter(time.Second))
	require.EqualValues(t, 4, failAfter(stuckMove), "a quick failure says nothing")
	require.EqualValues(t, 5, failAfter(time.Second))
	stores[4].Full = true
	require.EqualValues(t, 4, failAfter(time.Second), "it is better than none")
	stores[4].Full = false
	now += shunFactor * stuckMove
	require.EqualValues(t, 4, failAfter(time.Second))
}
