package main

import (
	"context"
	"log"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

const watchEvery = 250 * time.Millisecond

// watch samples the standby's lag, the backup's, and both clusters' CPU time. stop reports them, and returns the times that were applied.
func (d *standbyDrill) watch(ctx context.Context, phase string) (stop func() []waybill.Timestamp) {
	ctx, cancel := context.WithCancel(ctx)
	var (
		watchers         sync.WaitGroup
		applied, covered = newLag(), newLag()
		primary, standby cpuTotal
	)
	repeat := func(look func()) {
		watchers.Go(func() {
			for more := true; more; more = pace.Sleep(ctx, watchEvery) {
				look()
			}
		})
	}
	repeat(func() {
		status, _ := d.standby.DB.Standby(ctx)
		applied.reach(status.Applied)
	})
	repeat(func() {
		if schedules, _ := d.primary.DB.BackupSchedules(ctx); len(schedules) > 0 {
			covered.reach(schedules[0].Covered)
		}
	})
	repeat(func() {
		primary.sample(d.primary.Servers())
		standby.sample(d.standby.Servers())
		applied.sample()
		covered.sample()
	})
	return func() []waybill.Timestamp {
		cancel()
		watchers.Wait()
		covered.report("backup", phase)
		applied.report("standby", phase)
		report("primary", phase+"-cpu", primary.seconds, "core-s")
		report("standby", phase+"-cpu", standby.seconds, "core-s")
		return slices.Compact(applied.times)
	}
}

// lag samples the age of the latest time that a cluster has named, so it keeps growing while that gives no answer.
type lag struct {
	latest  atomic.Uint64
	times   []waybill.Timestamp
	seconds []float64
}

func newLag() *lag {
	l := &lag{}
	l.reach(waybill.At(time.Now()))
	return l
}

func (l *lag) reach(at waybill.Timestamp) {
	if at != 0 {
		l.latest.Store(uint64(at))
	}
}

func (l *lag) sample() {
	at := waybill.Timestamp(l.latest.Load())
	l.times, l.seconds = append(l.times, at), append(l.seconds, time.Since(at.Time()).Seconds())
}

func (l *lag) report(whose, phase string) {
	var bySecond []float64
	for second := range slices.Chunk(l.seconds, int(time.Second/watchEvery)) {
		bySecond = append(bySecond, slices.Max(second))
	}
	log.Printf("the %s's lag in each second of the %s: %.0f", whose, phase, bySecond)
	slices.Sort(l.seconds)
	report(whose, phase+"-lag-median", l.seconds[len(l.seconds)/2], "s")
	report(whose, phase+"-lag-most", slices.Max(l.seconds), "s")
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
