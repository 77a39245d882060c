package monitor

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
)

const (
	// Step is the resolution of a node's hour.
	Step = 5 * Period
	// Steps is how many it keeps.
	Steps = int(time.Hour / Step)
	// keptCallers is how many of a step's busiest callers are remembered.
	keptCallers = 3

	// A node that serves looks for stalls at each stallLook, and an idle one only when it wakes anyway.
	stallLook = 50 * time.Millisecond
	// A timer that is late by leastStall shows that the process did not run.
	leastStall = 40 * time.Millisecond
)

// hour is a node's record of how it served. It is fed at each period's end, and never by a request.
type hour struct {
	mu    sync.Mutex
	steps []step // newest first
	ended time.Time
	open  openStep
	// rates are the reads and commits a second of the last step without a stall.
	rates [2]float64
}

type step struct {
	figures *wire.HourStep
	callers []string
}

type openStep struct {
	length, disk time.Duration
	// served has the reads and the commits.
	served [2]Histogram
	stalls []time.Duration
	calls  map[string]float64
}

// watchStalls finds the times in which the process did not run. Requests then wait in its sockets, where no meter sees them.
func (s *Service) watchStalls(ctx context.Context) {
	for {
		began, wait := time.Now(), stallLook
		if s.cfg.Meter.Idle() > Period {
			wait = pace.Coarse(pace.Grain)
		}
		if !pace.Sleep(ctx, wait) {
			return
		}
		if late := time.Since(began) - wait; late >= leastStall {
			s.hour.noteStall(late)
		}
	}
}

func (h *hour) noteStall(length time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.open.stalls = append(h.open.stalls, length)
}

func (h *hour) addPeriod(p *wire.TrafficPeriod, calls map[string]float64, disk time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	o := &h.open
	o.length, o.disk = o.length+time.Duration(p.LengthMs)*time.Millisecond, max(o.disk, disk)
	o.served = [2]Histogram{o.served[0].Plus(p.Reads), o.served[1].Plus(p.Writes)}
	for caller, n := range o.calls {
		calls[caller] += n
	}
	if o.calls = calls; o.length < Step-Period/2 {
		return
	}
	h.steps = slices.Insert(h.steps[:min(len(h.steps), Steps-1)], 0, h.closeStep())
	h.open, h.ended = openStep{}, time.Now()
}

func (h *hour) closeStep() step {
	o := &h.open
	figures := &wire.HourStep{
		LengthMs: uint32(o.length.Milliseconds()), DiskMs: uint32(o.disk.Milliseconds()),
		Reads: uint32(o.served[0].Count()), Commits: uint32(o.served[1].Count()),
	}
	for _, stall := range o.stalls {
		ms := uint32(stall.Milliseconds())
		figures.StalledMs, figures.LongestStallMs = figures.StalledMs+ms, max(figures.LongestStallMs, ms)
	}
	var p99 [2]uint32
	for i, served := range o.served {
		rate := float64(served.Count()) / o.length.Seconds()
		for _, stall := range o.stalls {
			served = served.Plus(heldUp(stall, max(rate, h.rates[i])))
		}
		// Callers go elsewhere while a node stalls. Once they all have, its stalls hold nobody up.
		if len(o.stalls) == 0 || rate == 0 {
			h.rates[i] = rate
		}
		p99[i] = uint32(min(served.Quantile(0.99).Microseconds(), math.MaxUint32))
	}
	figures.ReadP99Us, figures.CommitP99Us = p99[0], p99[1]
	callers := first(slices.Collect(maps.Keys(o.calls)), keptCallers, func(a, b string) int {
		return cmp.Or(cmp.Compare(o.calls[b], o.calls[a]), cmp.Compare(a, b))
	})
	for _, caller := range callers {
		figures.Calls = append(figures.Calls, uint32(o.calls[caller]))
	}
	return step{figures, slices.Clone(callers)}
}

// heldUp returns the waits of requests that come evenly during a stall.
func heldUp(stall time.Duration, perSecond float64) (waits Histogram) {
	var lower time.Duration
	for bucket := range bucketOf(stall) + 1 {
		upper := min(upperBound(bucket), stall)
		waits, lower = append(waits, uint64(math.Round((upper-lower).Seconds()*perSecond))), upper
	}
	return waits
}

// Hour implements wire.Monitor.
func (s *Service) Hour(context.Context, *wire.HourRequest) (*wire.HourResponse, error) {
	resp := s.hour.report()
	resp.Node = wire.NodeOf(s.cfg.Members.Self())
	return resp, nil
}

func (h *hour) report() *wire.HourResponse {
	h.mu.Lock()
	defer h.mu.Unlock()
	resp, places := &wire.HourResponse{}, map[string]uint32{}
	if len(h.steps) > 0 {
		resp.AgeMs = uint32(time.Since(h.ended).Milliseconds())
	}
	for _, s := range h.steps {
		figures := s.figures.CloneVT()
		for _, caller := range s.callers {
			if _, known := places[caller]; !known {
				places[caller], resp.Callers = uint32(len(places)), append(resp.Callers, caller)
			}
			figures.Callers = append(figures.Callers, places[caller])
		}
		resp.Steps = append(resp.Steps, figures)
	}
	return resp
}

// ClusterHour returns each node's hour, and the nodes that did not answer.
func (s *Service) ClusterHour(ctx context.Context) (hours []*wire.HourResponse, silent []uint32) {
	return gather(ctx, s, &wire.HourRequest{}, s.Hour, wire.MonitorClient.Hour)
}
