// Package cores keeps a busy process on as few threads as its load needs.
//
// While it has processors to spare, Go wakes another thread for nearly every goroutine that becomes runnable. That
// thread starts with cold caches, does a few microseconds of work, looks for more and goes back to sleep.
package cores

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
	"time"
)

// sleepers is how many processors are usually kept by threads that wait in the kernel, for packets and for the log's sync.
const sleepers = 2

var available atomic.Int64

// Available returns how many cores the process may use. Unlike GOMAXPROCS, it does not follow the load.
func Available() int {
	if n := available.Load(); n > 0 {
		return int(n)
	}
	return runtime.GOMAXPROCS(0)
}

// FollowLoad sets GOMAXPROCS, to no more than it is now, until ctx ends.
func FollowLoad(ctx context.Context) {
	g := newGovernor(runtime.GOMAXPROCS(0))
	available.Store(int64(g.most))
	defer available.Store(0)
	defer runtime.GOMAXPROCS(g.most)
	waits := waits{sample: []metrics.Sample{{Name: "/sched/latencies:seconds"}}}
	var marking marking
	var samples [4]metrics.Sample
	timer := time.NewTimer(g.period())
	defer timer.Stop()
	for at, used := time.Now(), cpuTime(); ; timer.Reset(g.period()) {
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		lastAt, lastUsed, before := at, used, g.threads
		at, used = time.Now(), cpuTime()
		g.observe(at.Sub(lastAt), used-lastUsed, waits.lateShare())
		if g.threads != before {
			runtime.GOMAXPROCS(min(g.threads+sleepers, g.most))
		}
		if g.threads >= g.most {
			continue
		}
		collect := marking.due(readHeap(&samples))
		if collect {
			runtime.GOMAXPROCS(g.most)
			runtime.GC()
			runtime.GOMAXPROCS(min(g.threads+sleepers, g.most))
			// What the collection took says nothing of the load.
			at, used = time.Now(), cpuTime()
			waits.lateShare()
		}
	}
}

// waits reads how long goroutines have waited for a thread.
type waits struct {
	sample    []metrics.Sample
	all, late uint64
}

// lateShare covers the time since the last call.
func (w *waits) lateShare() float64 {
	metrics.Read(w.sample)
	histogram, before := w.sample[0].Value.Float64Histogram(), *w
	w.all, w.late = 0, 0
	for i, count := range histogram.Counts {
		if w.all += count; histogram.Buckets[i] >= lateWait.Seconds() {
			w.late += count
		}
	}
	return float64(w.late-before.late) / float64(max(w.all-before.all, 1))
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for an unknown first argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
