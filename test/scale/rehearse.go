package main

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/tallowmere/waybill/internal/programs/workload"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// probesPerSecond measure how long ranges are away.
const probesPerSecond = 200

// count sends the ledger's traffic at each rate, and says what a request costs the nodes.
func (f *fleet) count(ctx context.Context) error {
	config := f.traffic(ctx)
	config.Quiet, config.Then = true, f.then
	return f.runWorkload(ctx, config)
}

// rehearse runs the main job with all its events and restores. Faults come only to nodes of the run's own.
func (f *fleet) rehearse(ctx context.Context) error {
	config := f.traffic(ctx)
	config.Probes, config.BackupURL = probesPerSecond, f.backupURL
	return f.runWorkload(ctx, config)
}

func (f *fleet) traffic(ctx context.Context) workload.Config {
	return workload.Config{
		Mix: ledger.Mixes()[0], Seed: rand.Uint64(), Shipments: f.shipments, Ranges: f.ranges, Duration: f.duration,
		Rate: f.rate, LeaseMoves: f.moves, Handles: f.handles, Logf: f.logf,
		Timed: func() func(workload.Figures) { return f.timed(ctx) },
	}
}

func (f *fleet) runWorkload(ctx context.Context, config workload.Config) (err error) {
	if err := config.Validate(); err != nil {
		return err
	}
	var report workload.Report
	if f.cluster == nil {
		config.Team = f.team
		config.Team.Insecure = true
		report, err = workload.Run(ctx, f.open, config)
	} else {
		config.Processes = f.handles
		report, err = workload.RunOn(ctx, f.cluster, f.config, config)
	}
	// The record has the rates already, even if the checks then failed.
	report.Figures, report.Earlier = nil, nil
	f.record.add(func(r *record) { r.Runs = append(r.Runs, report) })
	if report.Violations > 0 {
		return fmt.Errorf("%d violations: %v", report.Violations, report.Findings)
	}
	if err == nil {
		f.logf("no wrong answer; %d rows compared and %d restores checked", report.RowsCompared, report.RestoresChecked)
	}
	return err
}

// timed records one rate. Its counts are left out if they cannot be read.
func (f *fleet) timed(ctx context.Context) (ended func(workload.Figures)) {
	read := func() reading {
		if f.cluster == nil {
			return nil
		}
		r, err := readCosts(ctx, f.running)
		if err != nil {
			f.logf("no counts: %v", err)
		}
		return r
	}
	before := read()
	return func(figures workload.Figures) {
		measured, requests := timedRate{Figures: figures}, figures.RequestsPerSecond*figures.Seconds
		if after := read(); before != nil && after != nil && figures.Disturbed == nil && requests > 0 {
			measured.PerRequest = new(after.since(before, requests))
			f.logf("%.0f row operations a core-second; for each request, %v", figures.RowOpsPerCoreSecond, measured.PerRequest)
		}
		f.record.add(func(r *record) { r.Rates = append(r.Rates, measured) })
	}
}
