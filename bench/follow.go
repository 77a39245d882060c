package main

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// follow measures the nodes' CPU time without and with a follower of all 1,500 ranges, in turn, first under
// the ledger mix and then with no traffic.
func (b *bench) follow(ctx context.Context) error {
	const turns = 3
	w, l, err := b.startLoaded(ctx, false, ledger.Config{Mix: mix("ledger"), Ranges: machineRanges})
	if err != nil {
		return err
	}
	defer w.Close()
	l.Run(ctx, b.rate(), b.duration/2) // lets the compactions that follow the loading end
	for _, load := range []call{
		{"traffic", func() error { l.Run(ctx, b.rate(), b.duration); return nil }},
		{"idle", func() error { return pace.Wait(ctx, b.duration) }},
	} {
		for range turns {
			if err := reportCores(w, load.name, load.do); err != nil {
				return err
			}
			if err := reportCores(w, load.name+"-followed", func() error { return whileFollowing(ctx, w.DB, load.do) }); err != nil {
				return err
			}
		}
	}
	return audit(ctx, l)
}

func reportCores(w *system.Waybill, name string, work func() error) error {
	before, err := system.Measure(w)
	began := time.Now()
	if err == nil {
		err = work()
	}
	if err != nil {
		return err
	}
	after, err := system.Measure(w)
	report("waybill", "cpu-"+name, 100*(after.CPUSeconds-before.CPUSeconds)/time.Since(began).Seconds(), "% of a core, all nodes")
	return err
}

// whileFollowing reports how long after their commits the versions of some work arrived.
func whileFollowing(ctx context.Context, db *waybill.DB, work func() error) error {
	ctx, stop := context.WithCancel(ctx)
	var worker errgroup.Group
	worker.Go(func() error { defer stop(); return work() })
	var delays []time.Duration
	var failure error
	for event, err := range db.Follow(ctx, waybill.Span{}, 0) {
		if err != nil && ctx.Err() == nil {
			failure = err
		} else if event.Timestamp != 0 {
			delays = append(delays, time.Since(event.Timestamp.Time()))
		}
	}
	if err := worker.Wait(); err != nil || failure != nil || len(delays) == 0 {
		return errors.Join(err, failure)
	}
	slices.Sort(delays)
	report("waybill", "versions", float64(len(delays)), "")
	report("waybill", "delay-p50", ms(delays[len(delays)/2]), "ms")
	report("waybill", "delay-p99", ms(delays[len(delays)*99/100]), "ms")
	report("waybill", "delay-max", ms(delays[len(delays)-1]), "ms")
	return nil
}
