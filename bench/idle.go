package main

import (
	"context"

	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// idle measures empty ranges, so that the caches hold next to nothing.
func (b *bench) idle(ctx context.Context) error {
	w, err := b.StartWaybill(ctx, false)
	if err != nil {
		return err
	}
	defer w.Close()
	l := ledger.New(w.Store(), ledger.Config{Prefix: ledgerPrefix, Shipments: uint32(b.rows), Mix: mix("simple"), Ranges: machineRanges})
	if err := driver.Split(ctx, w.DB, l.SplitKeys()); err != nil {
		return err
	}
	var used [2]system.Usage
	for i := range used {
		if err := pace.Wait(ctx, b.duration); err != nil {
			return err
		}
		if used[i], err = system.Measure(w); err != nil {
			return err
		}
	}
	cores := (used[1].CPUSeconds - used[0].CPUSeconds) / b.duration.Seconds()
	report("waybill", "idle-cpu", 100*cores/float64(len(w.Servers())), "% of a core, each node")
	report("waybill", "idle-memory", float64(used[1].Resident)/(1<<20), "MiB, largest node")
	return nil
}
