package cli

import (
	"context"
	"math"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestCapLeavesRoomForTheStacksOfManyCores(t *testing.T) {
	const mib = 1 << 20
	assert.EqualValues(t, 768*mib, capWithin(1024*mib, 8*mib, 4))
	assert.EqualValues(t, 576*mib, capWithin(1024*mib, 8*mib, 32))
	assert.EqualValues(t, 768*mib, capWithin(1024*mib, mib, 32))
	assert.EqualValues(t, 768*mib, capWithin(1024*mib, math.MaxUint64, 32))
	assert.EqualValues(t, 384*mib, capWithin(1024*mib, 8*mib, 256))
}

func TestBuffersThatCatchingUpFillsFitASmallHeap(t *testing.T) {
	const mib = 1 << 20
	for _, heap := range []int64{256 * mib, 520 * mib, 1024 * mib} {
		writeBuffer, logCache := buffersWithin(heap)
		assert.Less(t, 4*writeBuffer+logCache, heap/6)
		assert.GreaterOrEqual(t, min(writeBuffer, logCache), int64(4*mib))
	}
	writeBuffer, logCache := buffersWithin(4096 * mib)
	assert.Equal(t, []int64{64 * mib, 64 * mib}, []int64{writeBuffer, logCache}, "a large heap has the usual sizes")
}

func TestHeapLimitYieldsToHoles(t *testing.T) {
	const limit = 600
	assert.EqualValues(t, 300, limitWithHoles(limit, 50, 20))
	assert.EqualValues(t, 525, limitWithHoles(limit, 450, 20), "what is live keeps some room")
	assert.EqualValues(t, 537, limitWithHoles(limit, 350, 150), "also beside many stacks")
	assert.EqualValues(t, limit, limitWithHoles(limit, 700, 20))
}

func TestCollectorIsToldOfHoles(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	var before runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	limit := 2*int64(before.HeapAlloc) + 64<<20 // well above what other tests have left
	runtime.KeepAlive(make([]byte, 2*limit))
	debug.FreeOSMemory()
	ctx, cancel := context.WithCancel(t.Context())
	var yielding sync.WaitGroup
	defer yielding.Wait()
	defer cancel()
	yielding.Go(func() { yieldToHoles(ctx, limit) })
	assert.Eventually(t, func() bool { return debug.SetMemoryLimit(-1) < limit }, time.Minute, 10*time.Millisecond)
}

func TestCollectorLeavesRoomForHolesBeforeThereAreAny(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(math.MaxInt64))
	const limit = 1 << 40 // far above what the process has mapped
	ctx, cancel := context.WithCancel(t.Context())
	var yielding sync.WaitGroup
	defer yielding.Wait()
	defer cancel()
	yielding.Go(func() { yieldToHoles(ctx, limit) })
	assert.Eventually(t, func() bool { return debug.SetMemoryLimit(-1) == limit/2 }, time.Minute, 10*time.Millisecond)
}

func TestTheCacheIsSizedFromTheMemoryAndMustFitIt(t *testing.T) {
	const memory = 32 << 30
	for flag, want := range map[string]int64{"": 8 << 30, "16GiB": 16 << 30} {
		size, err := cacheBytes(flag, memory)
		assert.NoError(t, err)
		assert.Equal(t, want, size)
	}
	_, err := cacheBytes("40GB", memory)
	assert.ErrorContains(t, err, "over half of the 32 GiB")
}
