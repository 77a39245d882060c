package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCompactionTakesCoresOneByOneAndHasAllBeforeWritersAreSlowed(t *testing.T) {
	before := 1
	for backlog := youngRuns; backlog < slowBacklog; backlog++ {
		workers, urgent := effort(float64(backlog)/youngRuns, 12)
		require.Contains(t, []int{before, before + 1}, workers)
		require.Equal(t, backlog > 2*youngRuns, urgent)
		before = workers
	}
	require.Equal(t, mostWorkers, before)
	workers, _ := effort(100, 2)
	require.Equal(t, 1, workers, "requests keep half of the cores")
}
