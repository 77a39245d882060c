//go:build replay

package sim

import (
	"context"
	"runtime"
	"time"
)

// exact says that this was built by test/replay. A collection could reorder goroutines, so none starts by itself.
const exact = true

var workerEnv = []string{"GOREPLAY=1", "GOGC=off", "GOMEMLIMIT=off"}

// collectGarbage runs the collector at moments when nothing else is due. Simulated time stands still meanwhile.
func collectGarbage(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(3*time.Second + 137):
			runtime.GC()
		}
	}
}
