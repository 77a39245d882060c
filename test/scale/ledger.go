package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/internal/programs/workload"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

const (
	shipmentsPerRange = 4
	deadAfter         = "10s"
)

// ledger runs the main job, with all its checks, while the cluster's members change.
func (f *fleet) ledger(ctx context.Context) error {
	if _, err := f.db.SetSetting(ctx, "dead_after", deadAfter); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	traffic := make(chan struct{})
	trafficBegins := sync.OnceFunc(func() { close(traffic) })
	group.Go(func() error {
		select {
		case <-traffic:
			return f.churn(ctx)
		case <-ctx.Done():
			return nil
		}
	})
	group.Go(func() error {
		report, err := workload.Run(ctx, f.cluster.Open, workload.Config{
			Mix: ledger.Mixes()[0], Seed: rand.Uint64(), Shipments: f.shipments, Ranges: f.ranges,
			Duration: f.duration, Rate: f.rate, LeaseMoves: f.moves, BackupURL: f.cluster.BackupURL(),
			Logf: func(format string, args ...any) {
				f.logf(format, args...)
				if strings.HasPrefix(format, "sending") {
					trafficBegins()
				}
			},
		})
		text, _ := json.Marshal(report)
		f.logf("machine load %s; ledger: %s", machineLoad(), text)
		if report.Violations > 0 {
			return fmt.Errorf("%d violations", report.Violations)
		}
		return err
	})
	return group.Wait()
}

// churn adds the spare nodes, kills one node, and decommissions another and then the dead one.
func (f *fleet) churn(ctx context.Context) error {
	if err := pace.Wait(ctx, f.duration/10); err != nil {
		return err
	}
	dead, leaving := f.takeNode(), f.takeNode()
	if err := f.addSpares(ctx); err != nil {
		return err
	}
	if err := pace.Wait(ctx, f.duration/5); err != nil {
		return err
	}
	dead.Kill()
	f.logf("killed node %d for good", dead.ID)
	if err := pace.Wait(ctx, f.duration/5); err != nil {
		return err
	}
	for _, n := range []*dev.Node{leaving, dead} {
		began := time.Now()
		ctx, cancel := context.WithTimeout(ctx, patience)
		err := f.db.Decommission(ctx, n.ID, nil)
		cancel()
		if err != nil {
			return fmt.Errorf("decommission node %d: %w", n.ID, err)
		}
		f.logf("decommissioned node %d in %.1f s", n.ID, time.Since(began).Seconds())
	}
	return nil
}

func (f *fleet) takeNode() *dev.Node {
	i := rand.IntN(len(f.running))
	n := f.running[i]
	f.running = slices.Delete(f.running, i, i+1)
	return n
}

func (f *fleet) addSpares(ctx context.Context) error {
	for _, n := range f.spare {
		if err := n.Start(); err != nil {
			return err
		}
	}
	for _, n := range f.spare {
		if err := n.AwaitReady(ctx); err != nil {
			return err
		}
	}
	f.logf("added %d nodes", len(f.spare))
	f.running, f.spare = append(f.running, f.spare...), nil
	return nil
}
