package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

const (
	// A node is killed after calmTime of traffic, and stays dead for deadTime.
	calmTime = 2 * time.Second
	deadTime = 13 * time.Second
)

// recovery kills each node in turn under the ledger mix, and prints the transactions' p99 for each second.
func (b *bench) recovery(ctx context.Context) error {
	w, l, err := b.startLoaded(ctx, false, ledger.Config{Mix: mix("ledger"), Ranges: machineRanges})
	if err != nil {
		return err
	}
	defer w.Close()
	for _, node := range w.Cluster.Nodes {
		if err := b.killUnder(ctx, l, node); err != nil {
			return err
		}
		if err := errors.Join(node.Start(), node.AwaitReady(ctx), pace.Wait(ctx, 3*time.Second), driver.Split(ctx, w.DB, l.SplitKeys())); err != nil {
			return err
		}
	}
	return audit(ctx, l)
}

func (b *bench) killUnder(ctx context.Context, l *ledger.Ledger, node *dev.Node) error {
	traffic := l.Start(ctx, b.rate())
	early := pace.Wait(ctx, calmTime)
	node.Kill()
	late := pace.Wait(ctx, deadTime)
	result := traffic.Stop()
	fmt.Printf("killed after %v, %d misses; transactions' p99 by second, ms:", calmTime, result.Calm.Misses)
	for _, second := range result.Seconds[:min(len(result.Seconds), int((calmTime+deadTime)/time.Second))] {
		fmt.Printf(" %.0f", ms(second.Txns.Percentile(99)))
	}
	fmt.Println()
	return errors.Join(early, late)
}
