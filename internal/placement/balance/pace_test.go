package balance

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func TestMovesBesideTrafficDoNotBeginTogether(t *testing.T) {
	for load, apart := range map[float64]bool{0: false, 1000: true} {
		stores := []Store{{ID: 1, Live: true, Load: load}, {ID: 2, Live: true}, {ID: 3, Live: true, Draining: true, Leaving: true}, {ID: 4, Live: true}}
		var ranges []Range
		for id := range uint64(4) {
			ranges = append(ranges, Range{Held: true, Descriptor: &wire.Descriptor{Id: id, Replicas: []*wire.Replica{{Store: 1}, {Store: 2}, {Store: 3}}}})
		}
		plan := NewPlanner(1, rand.New(rand.NewPCG(1, 2))).Plan(0, NewCluster(stores, simLimits), ranges, false)
		require.Len(t, plan, len(ranges))
		for _, m := range plan[1:] {
			require.Equal(t, apart, m.Delay != plan[0].Delay)
			require.Less(t, m.Delay, time.Second)
		}
	}
}
