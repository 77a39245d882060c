package cli

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// A node's heap is small beside its caches, which lie outside it, so collecting less often costs
	// little memory and saves much CPU.
	leastGCPercent = 400
	// A collection holds requests up for some milliseconds however little it finds. They must be seconds
	// apart to stay out of the 99th percentile.
	secondsBetweenCollections = 5
	mostGarbage               = 1 << 30
)

// tuneCollector gives the heap room for some seconds' garbage, up to limit, until ctx ends. An idle node
// makes none, and so stays small.
func tuneCollector(ctx context.Context, limit uint64) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	percent, before := leastGCPercent, uint64(0)
	debug.SetGCPercent(percent)
	for tick := time.Tick(time.Second); ; {
		select {
		case <-tick:
		case <-ctx.Done():
			return
		}
		metrics.Read(samples)
		allocated, live := samples[0].Value.Uint64(), samples[1].Value.Uint64()
		// A change stops the world for a moment, so small ones are not made.
		if wanted := gcPercentFor(allocated-before, live, limit); 4*wanted > 5*percent || 5*wanted < 4*percent {
			percent = wanted
			debug.SetGCPercent(percent)
		}
		before = allocated
	}
}

func gcPercentFor(bytesPerSecond, live, limit uint64) int {
	room := min(bytesPerSecond*secondsBetweenCollections, limit, mostGarbage)
	return max(int(100*room/max(live, 16<<20)), leastGCPercent)
}
