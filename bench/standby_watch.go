package main

import (
	"context"
	"log"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

const watchEvery = 250 * time.Millisecond

// watch samples the lag and both clusters' CPU time. stop reports them, and returns the times that were applied.
// The lag goes by the last answer, so it keeps growing while the standby gives none.
func (d *standbyDrill) watch(ctx context.Context, phase string) (stop func() []waybill.Timestamp) {
	ctx, cancel := context.WithCancel(ctx)
	var (
		watchers         sync.WaitGroup
		mu               sync.Mutex
		applied          []waybill.Timestamp
		lags             []float64
		primary, standby cpuTotal
	)
	latest := time.Now()
	watchers.Go(func() {
		for more := true; more; more = pace.Sleep(ctx, watchEvery) {
			if status, err := d.standby.DB.Standby(ctx); err == nil && status.Applied != 0 {
				mu.Lock()
				applied, latest = append(applied, status.Applied), status.Applied.Time()
				mu.Unlock()
			}
		}
	})
	watchers.Go(func() {
		for more := true; more; {
			more = pace.Sleep(ctx, watchEvery)
			primary.sample(d.primary.Servers())
			standby.sample(d.standby.Servers())
			mu.Lock()
			lags = append(lags, time.Since(latest).Seconds())
			mu.Unlock()
		}
	})
	return func() []waybill.Timestamp {
		cancel()
		watchers.Wait()
		var bySecond []float64
		for second := range slices.Chunk(lags, int(time.Second/watchEvery)) {
			bySecond = append(bySecond, slices.Max(second))
		}
		log.Printf("lag in each second of the %s: %.0f", phase, bySecond)
		slices.Sort(lags)
		report("standby", phase+"-lag-median", lags[len(lags)/2], "s")
		report("standby", phase+"-lag-most", lags[len(lags)-1], "s")
		report("primary", phase+"-cpu", primary.seconds, "core-s")
		report("standby", phase+"-cpu", standby.seconds, "core-s")
		return slices.Compact(applied)
	}
}

// cpuTotal adds up the CPU time of processes since its first sample, across their restarts.
type cpuTotal struct {
	byPID   map[int]float64
	seconds float64
}

func (c *cpuTotal) sample(processes []*dev.Process) {
	first := c.byPID == nil
	if first {
		c.byPID = map[int]float64{}
	}
	for _, p := range processes {
		pid := p.PID()
		if seconds, ok := p.CPUSeconds(); ok && seconds > c.byPID[pid] {
			if !first {
				c.seconds += seconds - c.byPID[pid]
			}
			c.byPID[pid] = seconds
		}
	}
}
