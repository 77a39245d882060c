package workload

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
	"github.com/tallowmere/waybill/internal/programs/workload/team"
)

const (
	coldStart     = time.Second
	trialTime     = 3 * time.Second
	progressEvery = 10 * time.Second
)

// serve is the part of the run with traffic. Client 0 alone moves leases.
func (r *run) serve(ctx context.Context) (err error) {
	if err := r.prepareImports(ctx); err != nil {
		return err
	}
	if err := r.team.Wait(ctx); err != nil {
		return err
	}
	if r.handles, err = driver.OpenHandles(ctx, max(r.Handles, 1), r.open); err != nil {
		return err
	}
	r.ledger.SendThrough(r.handles.Stores()...)
	r.ledger.RestartHotSet()
	r.moves = &mover{db: r.db, ledger: r.ledger}
	if r.LeaseMoves > 0 && r.team.Index == 0 {
		defer background(ctx, func(ctx context.Context) { r.moves.run(ctx, r.LeaseMoves) })()
	}
	if r.Rate == 0 {
		return r.serveHighest(ctx)
	}
	first, err := r.sendFor(ctx, r.ledger.Start, r.Rate, min(coldStart, r.Duration))
	if err != nil {
		return err
	}
	r.report.FirstSecond = new(service(first.Calm))
	for _, rate := range append([]float64{r.Rate}, r.Then...) {
		if r.report.Figures != nil {
			r.report.Earlier = append(r.report.Earlier, *r.report.Figures)
		}
		if verdict, err := r.measure(ctx, rate); err != nil || verdict == ledger.Swamped {
			return err
		}
	}
	return nil
}

func (r *run) serveHighest(ctx context.Context) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	highest := ledger.HighestRate(ctx, func(rate float64) ledger.Verdict {
		result, err := r.sendFor(ctx, r.ledger.StartTrial, rate, min(trialTime, r.Duration))
		if err != nil {
			fail(err)
			return ledger.Swamped
		}
		r.Logf("trial at %.0f requests/s: p99 %v for reads, %v for transactions", rate, result.Calm.Read(99), result.Calm.Txn(99))
		return result.Calm.Verdict()
	})
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	for rate := range ledger.SlowerRates(highest) {
		if verdict, err := r.measure(ctx, rate); err != nil || verdict == ledger.Within || !r.Quiet {
			return err
		}
	}
	return nil
}

// starter begins traffic at a rate.
type starter func(context.Context, float64) *ledger.Traffic

func (r *run) sendFor(ctx context.Context, start starter, rate float64, duration time.Duration) (ledger.Result, error) {
	return r.send(ctx, start, rate, func(*ledger.Traffic) error { return pace.Wait(ctx, duration) })
}

// send has all clients send traffic until each has done some work, and merges their results.
func (r *run) send(ctx context.Context, start starter, rate float64, meanwhile func(*ledger.Traffic) error) (ledger.Result, error) {
	if err := r.team.Wait(ctx); err != nil {
		return ledger.Result{}, err
	}
	traffic := start(ctx, rate)
	err := meanwhile(traffic)
	if err == nil {
		err = r.team.Wait(ctx)
	}
	mine := traffic.Stop()
	if err != nil {
		return mine, err
	}
	return team.Fold(ctx, r.team, mine, func(sum, next ledger.Result) ledger.Result { return ledger.Merge(sum, next) })
}

// logProgress tells how this client's requests fare, so that a long run can be watched, and a killed one leaves a trace.
func (r *run) logProgress(ctx context.Context, traffic *ledger.Traffic) {
	for pace.Sleep(ctx, progressEvery) {
		s := traffic.Recent()
		r.Logf("last %v: %d answered, %d failed; p99 %.1f ms for reads, %.1f ms for transactions",
			progressEvery, s.Requests, s.Misses, ms(s.Reads.Percentile(99)), ms(s.Txns.Percentile(99)))
	}
}

// measure runs the timed traffic and its events.
func (r *run) measure(ctx context.Context, rate float64) (verdict ledger.Verdict, err error) {
	r.Logf("sending %.0f requests/s for %v", rate, r.Duration)
	ended := func(Figures) {}
	if r.Timed != nil {
		ended = r.Timed()
	}
	if err := r.team.Wait(ctx); err != nil {
		return 0, err
	}
	if r.cpu, err = startCPUMeter(ctx, r.db, r.cluster, r.team); err != nil {
		return 0, err
	}
	defer background(ctx, r.cpu.keepSampling)()
	var started time.Time
	var moves moveCounts
	var probes *Probes
	var room Room
	result, err := r.send(ctx, r.ledger.Start, rate, func(traffic *ledger.Traffic) error {
		started, moves = time.Now(), r.moves.since(moveCounts{})
		defer r.phases.begin("traffic")()
		defer background(ctx, func(ctx context.Context) { room = watchRoom(ctx) })()
		if r.Probes > 0 && r.team.Index == 0 {
			bounds := r.ledger.SplitKeys()
			defer background(ctx, func(ctx context.Context) { probes = probe(ctx, r.db, bounds[:len(bounds)-1], r.Probes) })()
		}
		defer background(ctx, func(ctx context.Context) { r.logProgress(ctx, traffic) })()
		if r.Reopen > 0 {
			defer time.AfterFunc(r.Reopen, func() { r.handles.Reopen(ctx) }).Stop()
		}
		group, ctx := errgroup.WithContext(ctx)
		group.Go(func() error { return pace.Wait(ctx, r.Duration) })
		if !r.Quiet {
			group.Go(func() error { return r.events(ctx, traffic) })
		}
		err := group.Wait()
		moves = r.moves.since(moves)
		return err
	})
	if err != nil {
		if result.Duration > 0 {
			r.report.measured(rate, started, result, cpuSeconds{})
			r.report.Probes, r.report.ByClient = probes, []Room{room}
			ended(*r.report.Figures)
		}
		return 0, err
	}
	cpu, err := r.cpu.total(ctx)
	r.report.LeaseMoves, r.report.LeaseMovesFailed, r.report.LeaseMovesRefused = moves.done, moves.failed, moves.refused
	r.report.measured(rate, started, result, cpu)
	r.report.Probes = probes
	if err == nil {
		r.report.ByClient, err = team.Gather(ctx, r.team, room)
	}
	ended(*r.report.Figures)
	r.Logf("%.0f requests/s on %.1f cores of nodes, %.0f lease moves/s: %v", r.report.RequestsPerSecond,
		cpu.nodes/r.report.Seconds, r.report.LeaseMovesPerSecond, r.report.Service)
	return result.Calm.Verdict(), err
}
