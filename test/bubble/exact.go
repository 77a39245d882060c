//go:build replay

package bubble

import (
	"context"
	"runtime"
	"time"
)

// Exact says whether this was built by test/replay, so that a bubble with a process to itself does the same in every run.
const Exact = true

// Env is for the environment of such a process. A collection could reorder goroutines, so none starts by itself.
func Env(int) []string { return []string{"GOREPLAY=1", "GOGC=off", "GOMEMLIMIT=off"} }

// CollectGarbage runs the collector at moments when nothing else is due. Simulated time stands still meanwhile.
func CollectGarbage(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(3*time.Second + 137):
			runtime.GC()
		}
	}
}
