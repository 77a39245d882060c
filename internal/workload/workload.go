// Package workload runs the main job against a Waybill cluster: ledger traffic while leases move,
// imports commit and abort, old rows are purged, backups are taken and nodes fail. It then restores
// chosen moments and compares every row with the clients' record.
//
// The traffic and the checking are in package ledger. This package uses only the public client.
package workload

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/blob"
	"github.com/tallowmere/waybill/internal/dev"
	"github.com/tallowmere/waybill/internal/workload/driver"
	"github.com/tallowmere/waybill/internal/workload/ledger"
)

const (
	minRanges = 6

	warmUp    = time.Second
	trialTime = 3 * time.Second
)

// Config describes a run.
type Config struct {
	Mix       ledger.Mix
	Seed      uint64
	Shipments int
	Ranges    int
	// Duration is the least time that traffic runs. It goes on until the events are over.
	Duration time.Duration
	// Rate is in requests a second. Zero finds the highest within the latency limits.
	Rate float64
	// Quiet leaves out all events, and the restores.
	Quiet bool
	// LeaseMoves is how many to ask for each second.
	LeaseMoves float64
	// BackupURL is where the run makes a directory for its chain. Quiet runs need none.
	BackupURL string
	// CertsDir, if set, has the certificate for a blob server with TLS.
	CertsDir string
	// Logf is told of each step.
	Logf func(format string, args ...any)
}

// DefaultRanges returns a number of ranges that suits a number of shipments.
func DefaultRanges(shipments int) int { return min(max(shipments/1000, 24), 240, shipments) }

// Validate refuses a run that cannot be made.
func (c Config) Validate() error {
	switch {
	case c.Shipments < minRanges || c.Shipments > ledger.MaxShipments:
		return api.Errorf(api.Code_INVALID, "--shipments must be between %d and %d", minRanges, ledger.MaxShipments)
	case c.Ranges < minRanges || c.Ranges > c.Shipments:
		return api.Errorf(api.Code_INVALID, "--ranges must be between %d and the number of shipments", minRanges)
	case c.Duration <= 0:
		return api.Errorf(api.Code_INVALID, "--duration must be positive")
	case !(c.LeaseMoves >= 0):
		return api.Errorf(api.Code_INVALID, "--lease-moves must not be negative")
	case c.BackupURL != "":
		_, err := blob.ParseURL(c.BackupURL)
		return err
	default:
		return nil
	}
}

// run is one run in progress.
type run struct {
	Config
	db      *waybill.DB
	cluster *dev.Cluster // nil unless the workload started the nodes
	ledger  *ledger.Ledger
	span    waybill.Span
	chain   *chain
	cpu     *cpuMeter
	report  Report
}

// Run runs the job on a cluster that is already there. It leaves its rows behind, under a prefix of
// its own. A wrong answer is no error, but shows in the report, which is returned in any case.
func Run(ctx context.Context, db *waybill.DB, config Config) (Report, error) {
	if !config.Quiet && config.BackupURL == "" {
		url, stop, err := serveBlobs(ctx, db)
		if err != nil {
			return Report{}, err
		}
		defer stop()
		config.BackupURL = url
	}
	return execute(ctx, db, nil, config)
}

func execute(ctx context.Context, db *waybill.DB, cluster *dev.Cluster, config Config) (Report, error) {
	// The name does not come from the seed, so that a seed can be run again on the same cluster.
	name := "ledger-" + strings.ToLower(rand.Text()[:5])
	r := &run{
		Config: config, db: db, cluster: cluster, span: waybill.Prefix(name + "/"),
		report: Report{Seed: config.Seed, Mix: config.Mix.Name, Prefix: name + "/", Shipments: config.Shipments, Ranges: config.Ranges},
		ledger: ledger.New(driver.New(db), ledger.Config{
			Prefix: name + "/", Seed: config.Seed, Shipments: uint32(config.Shipments),
			Mix: config.Mix, Ranges: config.Ranges,
		}),
	}
	err := r.watched(ctx, func(ctx context.Context) error { return r.steps(ctx, name) })
	return r.conclude(err), err
}

// conclude returns the report of a run that ended with err.
func (r *run) conclude(err error) Report {
	report := r.report
	report.Violations, report.Findings = r.ledger.Violations()
	if report.Violations > 0 || err != nil {
		report.Figures = nil
	}
	return report
}

func (r *run) steps(ctx context.Context, name string) (err error) {
	if !r.Quiet {
		if r.chain, err = newChain(ctx, r, name); err != nil {
			return err
		}
	}
	if err := r.load(ctx); err != nil {
		return err
	}
	if err := r.serve(ctx); err != nil {
		return err
	}
	return r.check(ctx)
}

func (r *run) load(ctx context.Context) error {
	r.Logf("seed %d: loading %d shipments into %d ranges under %s", r.Seed, r.Shipments, r.Ranges, r.report.Prefix)
	if err := driver.Split(ctx, r.db, r.ledger.SplitKeys()); err != nil {
		return err
	}
	if _, err := r.ledger.Load(ctx); err != nil {
		return fmt.Errorf("load the shipments: %w", err)
	}
	return nil
}

// serve is the part of the run with traffic.
func (r *run) serve(ctx context.Context) error {
	moves := &mover{db: r.db, ledger: r.ledger, span: r.span}
	if !r.Quiet && r.LeaseMoves > 0 {
		defer background(ctx, func(ctx context.Context) { moves.run(ctx, r.LeaseMoves) })()
	}
	rate := r.Rate
	if rate == 0 {
		rate = ledger.HighestRate(ctx, func(rate float64) ledger.Verdict { return r.trial(ctx, rate) })
	} else {
		r.ledger.Run(ctx, rate, min(warmUp, r.Duration))
	}
	for rate := range ledger.SlowerRates(rate) {
		done, failed := moves.done.Load(), moves.failed.Load()
		if err := r.measure(ctx, rate); err != nil {
			return err
		}
		r.report.LeaseMoves, r.report.LeaseMovesFailed = moves.done.Load()-done, moves.failed.Load()-failed
		if r.report.WithinLimits || r.Rate != 0 || !r.Quiet {
			break
		}
	}
	return nil
}

func (r *run) trial(ctx context.Context, rate float64) ledger.Verdict {
	calm := r.ledger.Run(ctx, rate, min(trialTime, r.Duration)).Calm
	r.Logf("trial at %.0f requests/s: p99 %v for reads, %v for transactions", rate, calm.Read(99), calm.Txn(99))
	return calm.Verdict()
}

// measure runs the timed traffic and its events.
func (r *run) measure(ctx context.Context, rate float64) (err error) {
	r.Logf("sending %.0f requests/s for %v", rate, r.Duration)
	if r.cpu, err = startCPUMeter(ctx, r.db, r.cluster); err != nil {
		return err
	}
	stopSampling := background(ctx, r.cpu.keepSampling)
	traffic := r.ledger.Start(ctx, rate)
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return sleep(groupCtx, r.Duration) })
	if !r.Quiet {
		group.Go(func() error { return r.events(groupCtx, traffic) })
	}
	err = group.Wait()
	result := traffic.Stop()
	stopSampling()
	if err != nil {
		return err
	}
	cpu, err := r.cpu.total(ctx)
	r.report.measured(rate, result, cpu)
	return err
}

// background runs work until the returned function is called, which waits for it.
func background(ctx context.Context, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		work(ctx)
	}()
	return func() {
		cancel()
		<-done
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// persist repeats a step that a failing node can interrupt, a few times. Other errors are final.
func persist(ctx context.Context, step func() error) error {
	for attempt := 1; ; attempt++ {
		err := step()
		if !errors.Is(err, waybill.ErrUnavailable) || attempt == 5 || sleep(ctx, time.Second) != nil {
			return err
		}
	}
}
