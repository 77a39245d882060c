package main

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
)

const (
	// calmTime lets the last moves, flushes and compactions end.
	calmTime = 15 * time.Second
	idleTime = 20 * time.Second
)

// idle measures the nodes while nothing is asked of them, and then one's restart.
func (f *fleet) idle(ctx context.Context) error {
	if err := pace.Wait(ctx, calmTime); err != nil {
		return err
	}
	before, err := f.db.Nodes(ctx)
	if err != nil {
		return err
	}
	if err := pace.Wait(ctx, idleTime); err != nil {
		return err
	}
	after, err := f.db.Nodes(ctx)
	if err != nil {
		return err
	}
	cpu := spreadOf(after, func(n waybill.Node) float64 {
		i := slices.IndexFunc(before, func(was waybill.Node) bool { return was.ID == n.ID })
		return 100 * (n.CPUSeconds - before[i].CPUSeconds) / idleTime.Seconds()
	})
	used := map[string]memory{}
	for _, n := range f.running {
		if used[n.Address], err = memoryOf(ctx, n); err != nil {
			return err
		}
	}
	f.logf("idle with %v replicas: %.1f%% to %.1f%% of a core (mean %.1f%%), and %v MiB with a cache of %s, or %v without write buffers; machine load %s",
		spreadOf(after, func(n waybill.Node) float64 { return float64(n.Replicas) }), cpu.least, cpu.most, cpu.mean,
		spreadOf(after, func(n waybill.Node) float64 { return used[n.Address].resident }), f.cache,
		spreadOf(after, func(n waybill.Node) float64 { return used[n.Address].resident - used[n.Address].buffers }), machineLoad())
	return f.restart(ctx, f.running[len(f.running)/2])
}

// memory is what a node has resident, and how much of that is write buffers, in MiB.
type memory struct{ resident, buffers float64 }

func memoryOf(ctx context.Context, n *dev.Node) (memory, error) {
	metric, err := scrape(ctx, n)
	return memory{metric("process_resident_memory_bytes") / (1 << 20), metric("waybill_write_buffer_bytes") / (1 << 20)}, err
}

// restart kills a node, starts it at once, and times how soon it is ready and serves a range.
func (f *fleet) restart(ctx context.Context, n *dev.Node) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var key []byte
	for r, err := range f.db.Ranges(ctx, waybill.Span{}) {
		if err != nil {
			return err
		}
		if r.Leaseholder == n.ID && len(r.Span.From) > 0 {
			key = r.Span.From
			break
		}
	}
	if key == nil {
		return fmt.Errorf("node %d holds no range", n.ID)
	}
	n.Kill()
	began := time.Now()
	if err := n.Start(); err != nil {
		return err
	}
	if err := n.AwaitReady(ctx); err != nil {
		return err
	}
	ready := time.Since(began)
	if err := f.db.TransferLease(ctx, key, n.ID); err != nil {
		return err
	}
	served := time.Since(began)
	used, err := memoryOf(ctx, n)
	f.logf("after a kill, node %d was ready in %.1f s and served a range in %.1f s, with %.0f MiB", n.ID, ready.Seconds(), served.Seconds(), used.resident)
	return err
}
