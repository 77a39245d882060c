package cli

import (
	"bytes"
	"runtime"
	"runtime/debug"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// The second block begins on pages that held garbage, as the first may by chance.
func TestReservingTheHeapTouchesNoneOfIt(t *testing.T) {
	peakBytes := func() int64 {
		var usage syscall.Rusage
		require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return usage.Maxrss << 10
	}
	const block = 1 << 30
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(2 * block))
	before := peakBytes()
	reserveHugeHeap().prefer(false)
	runtime.KeepAlive(bytes.Repeat([]byte{1}, block/16))
	runtime.GC()
	reserveHugeHeap().prefer(false)
	require.Less(t, peakBytes()-before, int64(block/2))
}
