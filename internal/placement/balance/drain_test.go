package balance

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func TestDrainDoesNotWaitForACopy(t *testing.T) {
	stores := afterLoss(500)
	stores[0].Draining = true
	plan := func(ranges []Range) []Move {
		return NewPlanner(1, rand.New(rand.NewPCG(1, 2))).Plan(0, NewCluster(stores, simLimits), ranges, false)
	}
	ranges := shortRanges(1)
	require.Len(t, plan(ranges), 1)

	d := ranges[0].Descriptor
	d.Replicas = append(d.Replicas, &wire.Replica{Store: 4, Role: wire.Replica_LEARNER})
	moves := plan(ranges)
	require.Len(t, moves, 1, "the lease stays while the range has a learner")
	require.EqualValues(t, 2, moves[0].LeaseTo)
}
