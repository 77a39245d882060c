package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/placement/balance"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

const (
	statusRuns = 3
	// lostShare of the nodes is about one of 16 machines.
	lostShare = 18
	// lossWindow is the time that one line on the traffic covers.
	lossWindow = 5 * time.Second
	// lossCalls bounds the calls in flight, so that a cluster which has stopped does not exhaust this process.
	lossCalls = 4096
)

// status times the status, first with no connection open between the nodes.
func (f *fleet) status(ctx context.Context) error {
	for range statusRuns {
		began, before := time.Now(), f.processCPU()
		status, err := f.db.Status(ctx)
		if err != nil {
			return err
		}
		f.logf("status of %d ranges took %.2f s, and %.1f s of the nodes' CPU; %d problems",
			status.Ranges, time.Since(began).Seconds(), f.processCPU()-before, len(status.Problems))
	}
	return nil
}

// loss kills a machine's worth of one zone's nodes for good, beside traffic to the ranges of split. It ends once
// the cluster has rebuilt their replicas and has moved no more for a window.
func (f *fleet) loss(ctx context.Context) error {
	if _, err := f.db.SetSetting(ctx, "dead_after", deadAfter); err != nil {
		return err
	}
	status, err := f.db.Status(ctx)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	var traffic sync.WaitGroup
	defer traffic.Wait()
	defer cancel()
	waits := &waits{}
	traffic.Go(func() { f.sendEvenly(ctx, waits) })
	var killed time.Time
	var last map[int]int
	for window := 0; ; window++ {
		before := f.processCPU()
		if err := pace.Wait(ctx, lossWindow); err != nil {
			return fmt.Errorf("the cluster did not settle: %w", err)
		}
		cores := (f.processCPU() - before) / lossWindow.Seconds()
		counts, total, err := f.replicaCounts(ctx)
		if err != nil {
			return err
		}
		changed := 0
		for id, count := range counts {
			changed += max(count-last[id], last[id]-count)
		}
		f.logf("%d replicas, %d more or fewer on their nodes; %.1f cores; %v", total, changed, cores, waits.take())
		last = counts
		if window == 1 {
			killed = time.Now()
			f.logf("killed %d nodes for good", f.loseMachine())
		} else if window > 1 && changed == 0 && total >= balance.Replicas*status.Ranges {
			f.logf("settled %.0f s after the loss, with dead_after at %s", time.Since(killed).Seconds(), deadAfter)
			return f.status(ctx)
		}
	}
}

// loseMachine kills nodes that were started one after another in one zone, as those of one machine would be.
func (f *fleet) loseMachine() (lost int) {
	zones := max(f.zones, 1)
	for i := len(f.running) - 1; i >= 0 && lost < max(f.nodes/lostShare, 1); i, lost = i-zones, lost+1 {
		f.running[i].Kill()
		f.running[i] = nil
	}
	f.running = slices.DeleteFunc(f.running, func(n *dev.Node) bool { return n == nil })
	return lost
}

func (f *fleet) replicaCounts(ctx context.Context) (byNode map[int]int, total int, err error) {
	nodes, err := f.db.Nodes(ctx)
	byNode = map[int]int{}
	for _, n := range nodes {
		if n.Live {
			byNode[n.ID], total = n.Replicas, total+n.Replicas
		}
	}
	return byNode, total, err
}

// sendEvenly reads random ranges until ctx ends. Every fourteenth call is a write, as in the ledger.
func (f *fleet) sendEvenly(ctx context.Context, w *waits) {
	var calls sync.WaitGroup
	defer calls.Wait()
	slots := make(chan struct{}, lossCalls)
	for i, began := 0, time.Now(); ; i++ {
		due := began.Add(time.Duration(float64(i) / f.rate * float64(time.Second)))
		if pace.Wait(ctx, time.Until(due)) != nil || ctx.Err() != nil {
			return
		}
		slots <- struct{}{}
		calls.Go(func() {
			defer func() { <-slots }()
			var err error
			if key := splitKey(rand.IntN(f.ranges)); i%14 == 0 {
				_, err = f.db.Put(ctx, key, key)
			} else {
				_, err = f.db.Get(ctx, key)
				if errors.Is(err, waybill.ErrNotFound) {
					err = nil
				}
			}
			w.add(time.Since(due), err)
		})
	}
}

// waits collects how long calls took.
type waits struct {
	mu     sync.Mutex
	took   []time.Duration
	failed int
}

func (w *waits) add(took time.Duration, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.took = append(w.took, took); err != nil {
		w.failed++
	}
}

// take describes the calls that have ended since it was last called.
func (w *waits) take() string {
	w.mu.Lock()
	took, failed := w.took, w.failed
	w.took, w.failed = nil, 0
	w.mu.Unlock()
	if len(took) == 0 {
		return "no call ended"
	}
	slices.Sort(took)
	at := func(percent int) time.Duration { return took[(len(took)-1)*percent/100].Round(100 * time.Microsecond) }
	return fmt.Sprintf("p50 %v, p99 %v, %d failed", at(50), at(99), failed)
}
