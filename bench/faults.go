package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// fault takes a node away, and returns what brings it back.
type fault struct {
	name  string
	begin func(*dev.Node) (end func() error, err error)
}

// faults takes each node away in turn under traffic, for --duration. It reports the longest wait,
// and the p99 of two seconds of traffic straight after that time, with the node still away.
func (b *bench) faults(ctx context.Context) error {
	w, l, err := b.startLoaded(ctx, true, ledger.Config{Mix: mix("simple"), Ranges: peerRanges})
	if err != nil {
		return err
	}
	defer w.Close()
	for i, f := range []fault{
		{"kill", func(n *dev.Node) (func() error, error) { n.Kill(); return n.Start, nil }},
		{"pause", func(n *dev.Node) (func() error, error) { return n.Resume, n.Pause() }},
		{"cut-off", func(n *dev.Node) (func() error, error) {
			heal, err := w.Cluster.CutOff(n)
			return func() error { heal(); return nil }, err
		}},
	} {
		node := w.Cluster.Nodes[i]
		if err := b.suffer(ctx, l, f, node); err != nil {
			return fmt.Errorf("%s: %w", f.name, err)
		}
		// The next fault must meet a whole cluster, with a third of the leases on its node.
		if err := errors.Join(node.AwaitReady(ctx), pace.Wait(ctx, 3*time.Second), driver.Split(ctx, w.DB, l.SplitKeys())); err != nil {
			return err
		}
	}
	return audit(ctx, l)
}

func (b *bench) suffer(ctx context.Context, l *ledger.Ledger, f fault, node *dev.Node) error {
	traffic := l.Start(ctx, b.rate())
	calm := traffic.Disturb()
	early := pace.Wait(ctx, time.Second)
	end, err := f.begin(node)
	if err = errors.Join(early, err); err == nil {
		err = pace.Wait(ctx, b.duration)
		calm()
		err = errors.Join(err, pace.Wait(ctx, trialTime))
	}
	result := traffic.Stop()
	if err != nil {
		return err
	}
	report("waybill", f.name+"-longest-wait", slices.Max(result.Slowest()).Seconds(), "s")
	report("waybill", f.name+"-later-read-p99", ms(result.Calm.Read(99)), "ms")
	report("waybill", f.name+"-later-txn-p99", ms(result.Calm.Txn(99)), "ms")
	report("waybill", f.name+"-misses", float64(result.Calm.Misses+result.Disturbed.Misses), "")
	if miss := cmp.Or(result.Disturbed.FirstMiss, result.Calm.FirstMiss); miss != nil {
		log.Printf("first miss: %v", miss)
	}
	return end()
}
