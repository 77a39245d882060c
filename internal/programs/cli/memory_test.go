package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestALargeHeapGetsLessRoomForGarbage(t *testing.T) {
	for live, percent := range map[uint64]int{0: 400, 256 << 20: 400, 2 << 30: 50, 64 << 30: 25} {
		require.Equal(t, percent, gcPercentFor(live))
	}
}
