package monitor

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func periods(n int, lengthMs uint32, reads uint64) []*wire.TrafficPeriod {
	return slices.Repeat([]*wire.TrafficPeriod{{LengthMs: lengthMs, Reads: []uint64{reads}}}, n)
}

func TestNodeThatStoodStillRewritesNoPast(t *testing.T) {
	// The cluster serves 490 reads a second throughout. The first node has them until it is stopped for 36 s.
	stopped := slices.Concat(periods(10, 2000, 0), periods(1, 36_000, 0), periods(30, 2001, 980))
	other := slices.Concat(periods(28, 1999, 980), periods(30, 2000, 0))
	moments := align([]*wire.TrafficResponse{{Periods: stopped}, {Periods: other}}, 0)
	require.Len(t, moments, 58)
	for age, m := range moments {
		require.InDelta(t, 490, m.Reads.PerSecond, 1, "period %d", age)
		require.Zero(t, m.Lacks)
	}
}

func TestPastThatANodeHasForgottenIsMarked(t *testing.T) {
	moments := align([]*wire.TrafficResponse{{Periods: periods(5, 2000, 1)}, {Periods: periods(19, 2000, 1)}, {Periods: periods(20, 2000, 1)}}, 0)
	require.Equal(t, []int{0, 1, 1}, []int{moments[4].Lacks, moments[5].Lacks, moments[19].Lacks})
	require.Equal(t, 2, align([]*wire.TrafficResponse{{Periods: periods(1, 2000, 1)}}, 2)[0].Lacks)
}
