package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapGetsRoomOnlyWhileGarbageComesFast(t *testing.T) {
	const mib = 1 << 20
	require.Equal(t, leastGCPercent, gcPercentFor(0, 0, 1024*mib))
	require.Equal(t, 1000, gcPercentFor(100*mib, 50*mib, 1024*mib))
	require.Equal(t, 512, gcPercentFor(1000*mib, 50*mib, 256*mib))
	require.Equal(t, leastGCPercent, gcPercentFor(1000*mib, 2048*mib, 4096*mib))
}
