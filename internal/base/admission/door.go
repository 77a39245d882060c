package admission

import (
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A process is behind while its laps take this long.
	longLap = 20 * time.Millisecond
	// One call in callsPerLook sees whether a step is over.
	callsPerLook = 64
)

// Door fails new calls while the sender's process is swamped, before they have cost it a stack.
//
// To park a call costs about as much as to serve a cheap one, so a process that is offered too many cannot catch up by that. A swamped
// one serves calls for the first part of each lap, and fails those that it meets later. So it fails no more than it must to keep laps short.
//
// The zero Door is ready, and safe for concurrent use.
type Door struct {
	// lapBegan is nil unless a lap is being timed.
	lapBegan atomic.Pointer[time.Time]
	// caughtUp says that a lap of this step was short.
	caughtUp, swamped, lapping atomic.Bool
	calls, failed              atomic.Int64
	// due counts down the calls that this lap serves in any case.
	due atomic.Int64
	// servedTime is how long this lap serves calls for, and shut says that its allowance is used up.
	servedTime atomic.Int64
	shut       atomic.Bool

	mu      sync.Mutex
	stepped time.Time
	counted processCounts
	swamp   swamp
}

func (d *Door) takeLap() {
	began := time.Now()
	timed := d.lapBegan.CompareAndSwap(nil, &began)
	runtime.Gosched()
	if timed {
		d.endLap()
	}
	if time.Since(began) < longLap {
		d.caughtUp.Store(true)
	}
}

func (d *Door) endLap() {
	d.lapBegan.Store(nil)
	d.shut.Store(false)
}

// Admit reports whether a new call may start. The callers do the process's accounts, since nothing else is sure to run.
func (d *Door) Admit() bool {
	if calls := d.calls.Add(1); calls%callsPerLook == 0 {
		d.step()
	}
	if !d.swamped.Load() {
		return true
	}
	if !d.shut.Load() {
		due := d.due.Add(-1)
		if began := d.lapBegan.Load(); due >= 0 || began == nil || time.Since(*began) < time.Duration(d.servedTime.Load()) {
			return true
		}
		d.shut.Store(true)
	}
	d.failed.Add(1)
	return false
}

func (d *Door) step() {
	if !d.mu.TryLock() {
		return
	}
	defer d.mu.Unlock()
	if time.Since(d.stepped).Abs() < swampStepTime {
		return
	}
	samples := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(samples)
	now := processCounts{calls: d.calls.Load(), failed: d.failed.Load(), created: int64(samples[0].Value.Uint64())}
	d.swamp.step(processStep{
		processCounts: now.since(d.counted), behind: !d.caughtUp.Swap(false),
		goroutines: runtime.NumGoroutine(), runnable: int(samples[1].Value.Uint64()),
	})
	d.stepped, d.counted = time.Now(), now
	d.swamped.Store(d.swamp.swamped)
	if d.swamp.swamped && !d.lapping.Load() {
		d.lapping.Store(true)
		go d.keepLapping()
	}
}

func (d *Door) keepLapping() {
	defer d.lapping.Store(false)
	for d.swamped.Load() {
		d.mu.Lock()
		allowed := d.swamp.allowance()
		d.mu.Unlock()
		d.due.Store(int64(allowed.calls * runtime.GOMAXPROCS(0)))
		d.servedTime.Store(int64(allowed.time))
		d.shut.Store(false)
		d.takeLap()
		d.step()
		time.Sleep(time.Millisecond)
	}
}
