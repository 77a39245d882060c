package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALargeHeapGetsLessRoomForGarbage(t *testing.T) {
	for live, percent := range map[uint64]int{0: 400, 256 << 20: 400, 512 << 20: 200, 2 << 30: 100, 2200 << 20: 75, 8 << 30: 25, 64 << 30: 25} {
		require.Equal(t, percent, gcPercentFor(live, live, 8))
	}
	require.Equal(t, 800, gcPercentFor(100<<20, 200<<20, 8), "a heap that has just shrunk keeps its room")
	require.Equal(t, 200, gcPercentFor(128<<20, 128<<20, 2))
	require.Equal(t, 100, gcPercentFor(512<<20, 512<<20, 2))
}
