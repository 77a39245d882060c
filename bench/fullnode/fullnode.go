// Package fullnode runs the ledger on three nodes that hold many times their memory, through an absence, a bad block and
// a lost disk. It shows whether their size levels off, and checks every answer. Package terabyte has a model of larger nodes.
package fullnode

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/bench/system"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/internal/programs/workload"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
)

// A run is divided into ticks, which are minutes if it lasts an hour.
const (
	ticks        = 60
	historyTicks = 2
	absenceTicks = 8
)

// Options describes a run.
type Options struct {
	system.Config
	Ledger ledger.Config
	// Dirs are where the three stores are made.
	Dirs             []string
	MemoryBytes      int64
	Duration         time.Duration
	Rate, LeaseMoves float64
}

type run struct {
	Options
	cluster *dev.Cluster
	db      *waybill.DB
	ledger  *ledger.Ledger
	started time.Time
}

// Run prints what happens, and fails if an answer was wrong or a fault was not got over. It keeps the nodes' logs.
func Run(ctx context.Context, o Options) error {
	cluster, stop, err := startNodes(ctx, o)
	if err != nil {
		return err
	}
	defer stop()
	db, err := cluster.Open(ctx)
	if err != nil {
		return err
	}
	defer db.Close()
	r := &run{Options: o, cluster: cluster, db: db, ledger: ledger.New(driver.New(db), o.Ledger), started: time.Now()}
	if err := r.load(ctx); err != nil {
		return fmt.Errorf("load: %w", err)
	}
	handles, err := driver.OpenHandles(ctx, o.Handles, cluster.Open)
	if err != nil {
		return err
	}
	defer handles.Close()
	r.ledger.SendThrough(handles.Stores()...)
	r.started = time.Now()
	return errors.Join(r.serve(ctx), cluster.Crashed(), r.check(ctx))
}

func (r *run) tick() time.Duration { return r.Duration / ticks }

func (r *run) printf(format string, args ...any) {
	fmt.Printf("%5.0f s  %s\n", time.Since(r.started).Seconds(), fmt.Sprintf(format, args...))
}

func (r *run) load(ctx context.Context) error {
	if _, err := r.db.SetSetting(ctx, "history", max(historyTicks*r.tick(), time.Minute).String()); err != nil {
		return err
	}
	if err := driver.Split(ctx, r.db, r.ledger.SplitKeys()); err != nil {
		return err
	}
	if err := workload.LoadByImport(ctx, r.db, r.ledger, len(r.cluster.Nodes)); err != nil {
		return err
	}
	r.printf("loaded %d shipments", r.Ledger.Shipments)
	return nil
}

// serve has its faults early, so that the size has the rest of the time to level off.
func (r *run) serve(ctx context.Context) error {
	var beside sync.WaitGroup
	var purgeErr, phaseErr error
	serving, end := context.WithCancel(ctx)
	beside.Go(func() { r.watch(serving) })
	beside.Go(func() { r.keepUncached(serving) })
	beside.Go(func() { purgeErr = r.purge(ctx, serving) })
	beside.Go(func() {
		done, failed := workload.MoveLeases(serving, r.db, r.ledger, r.LeaseMoves)
		r.printf("%d leases moved, and %d moves failed or were refused", done, failed)
	})
	for _, phase := range []struct {
		name string
		do   func(context.Context) error
	}{
		{"before", r.until(3)},
		{"absence", r.absence},
		{"return", r.comeBack},
		{"bad block", r.badBlock},
		{"lost disk", r.loseDisk},
		{"after", r.until(ticks)},
	} {
		traffic := r.ledger.Start(ctx, r.Rate)
		err := phase.do(ctx)
		result := traffic.Stop()
		t := result.Calm
		r.printf("%s: %.0f s, %d requests, p99 of reads %v and of transactions %v, %d failed", phase.name, result.Duration.Seconds(), t.Requests, t.Read(99), t.Txn(99), t.Misses)
		if t.Misses > 0 {
			r.printf("the first failure: %v", t.FirstMiss)
		}
		if err != nil {
			// A second fault on top would take the majority.
			phaseErr = fmt.Errorf("%s: %w", phase.name, err)
			break
		}
	}
	end()
	beside.Wait()
	return errors.Join(phaseErr, purgeErr)
}

// purge keeps the live rows nearly constant, since each post adds an event. A purge that has begun is finished, or the
// record would not know its outcome.
func (r *run) purge(ctx, serving context.Context) error {
	total := 0
	for pace.Wait(serving, r.tick()) == nil {
		purged, err := r.ledger.Purge(ctx)
		if err != nil {
			return err
		}
		total += purged
	}
	r.printf("%d old events purged", total)
	return nil
}

func (r *run) until(tick time.Duration) func(context.Context) error {
	return func(ctx context.Context) error { return pace.Wait(ctx, time.Until(r.started.Add(tick*r.tick()))) }
}

func (r *run) check(ctx context.Context) error {
	if _, err := r.ledger.Settle(ctx); err != nil {
		return err
	}
	rows, err := r.ledger.Audit(ctx)
	count, findings := r.ledger.Violations()
	r.printf("%d rows compared with the record, and %d wrong answers", rows, count)
	if count > 0 {
		return errors.New(strings.Join(findings, "\n"))
	}
	compared, compareErr := r.db.CheckRanges(ctx, waybill.Span{}, waybill.CheckOptions{})
	r.printf("the replicas of %d ranges compared, and %d differ", compared.Ranges, len(compared.Differences))
	if len(compared.Differences) > 0 {
		return fmt.Errorf("replicas differ: %+v", compared.Differences)
	}
	return errors.Join(err, compareErr)
}
