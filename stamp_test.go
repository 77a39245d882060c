package waybill

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/run"
)

// S11: however many times a DB has given, it takes none of an earlier run for one that a caller chose.
func TestGivenTimesKeepTheirRunInBoundedMemory(t *testing.T) {
	var g givenTimes
	const each = 3 * recentTimes
	for i := range Timestamp(2 * each) {
		g.add(100+2*i, run.ID(1+i/each))
	}
	require.Len(t, g.runs, recentTimes)
	require.Len(t, g.earlier, 2)
	for i := range Timestamp(2 * each) {
		id, exact := g.find(100 + 2*i)
		require.Equal(t, run.ID(1+i/each), id)
		require.Equal(t, i >= 2*each-recentTimes, exact)
	}
	for _, chosen := range []Timestamp{99, 100 + 4*each - 3, 100 + 4*each} {
		id, _ := g.find(chosen)
		require.Zero(t, id)
	}

	// The clocks have gone back, and a third run gives a time among those of the first.
	g.add(101, 3)
	id, exact := g.find(101)
	require.Equal(t, run.ID(3), id)
	require.True(t, exact)
}
