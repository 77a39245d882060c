package cli

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
)

const (
	// A node's heap is usually small beside its caches, so collecting less often costs little memory and
	// saves much CPU. But the store's indexes and write buffers are on the heap, and a large node could not afford five of them.
	usualGCPercent = 400
	mostGCPercent  = 1600
	leastGCPercent = 25
	usualGarbage   = 1 << 30
	// A larger heap takes longer to mark, so it gets its own size, up to mostGarbage.
	mostGarbage = 2 << 30
	// Few cores make little garbage, and gain nothing from more room than this for each, or than the heap's own size.
	garbagePerCore = 128 << 20
	// The room for garbage shrinks this slowly. If it followed the write buffers, the runtime would give pages back
	// and take them again every few seconds.
	peakSeconds = 64

	trimPeriod = 5 * time.Second
	// A process is idle while it allocates less than idleBytes in a period, and is trimmed once it
	// keeps spareBytes more than it needs.
	idleBytes  = 8 << 20
	spareBytes = 24 << 20
)

// Go's own rate of sampling the heap costs a busy node nearly 1% of its CPU. This one still shows whatever holds much of it.
func init() { runtime.MemProfileRate = 4 << 20 }

// paceCollector bounds the garbage between collections, until ctx ends.
func paceCollector(ctx context.Context) {
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	var peak uint64
	for percent := 0; ctx.Err() == nil; pace.Sleep(ctx, pace.Coarse(time.Second)) {
		metrics.Read(live)
		peak = max(live[0].Value.Uint64(), peak-peak/peakSeconds)
		// A change stops the world for a moment.
		if wanted := gcPercentFor(live[0].Value.Uint64(), peak, runtime.NumCPU()); wanted != percent {
			percent = wanted
			debug.SetGCPercent(percent)
		}
	}
}

func gcPercentFor(live, peak uint64, cores int) int {
	garbage := min(max(peak, 1)*usualGCPercent/100, max(min(uint64(cores)*garbagePerCore, usualGarbage), peak), mostGarbage)
	percent := min(int(100*garbage/max(live, 1)), mostGCPercent)
	return max(percent-percent%leastGCPercent, leastGCPercent)
}

// trimWhenIdle gives memory back to the system while the node has nothing to do. The runtime would
// keep several times the live heap for as long as it pleased.
func trimWhenIdle(ctx context.Context, heap hugeHeap) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	read := func() (allocated, kept uint64) {
		metrics.Read(samples)
		return samples[0].Value.Uint64(), samples[1].Value.Uint64() - samples[2].Value.Uint64()
	}
	before, needed := read()
	pace.Every(ctx, trimPeriod, func() {
		allocated, kept := read()
		if allocated-before >= idleBytes {
			needed = 0
			heap.prefer(true)
		} else if kept > needed+spareBytes {
			heap.prefer(false)
			runtime.GC() // pooled buffers outlast one collection
			debug.FreeOSMemory()
			_, needed = read()
		}
		before = allocated
	})
}
