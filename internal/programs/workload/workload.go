// Package workload runs the main job against a Waybill cluster: ledger traffic while leases move,
// imports commit and abort, old rows are purged, backups are taken and nodes fail. It then restores
// chosen moments and compares every row with the clients' record.
//
// The traffic and the checking are in package ledger. This package uses only the public client.
package workload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
	"github.com/tallowmere/waybill/internal/programs/workload/team"
)

// settleLimit is how long a run that was broken off may take to complete its record.
const settleLimit = 30 * time.Second

// run is one client's part of a run in progress. All clients go through the same steps together.
type run struct {
	Config
	open     Opener
	db       *waybill.DB
	cluster  *dev.Cluster // nil unless the workload started the nodes
	team     *team.Team
	mesh     *team.Mesh
	identity identity
	ledger   *ledger.Ledger
	handles  *driver.Handles
	moves    *mover
	span     waybill.Span
	chain    *chain
	cpu      *cpuMeter
	report   Report
	phases   phases
	// finishNotes ends the clients' swapping of notes on their requests.
	finishNotes func() error
	// unsure says that a purge or an import may have taken effect that the record lacks.
	unsure bool
}

// Opener returns a new handle to the cluster.
type Opener func(context.Context) (*waybill.DB, error)

// Run runs the job on a cluster that is already there. It leaves its rows behind, under a prefix of
// its own. A wrong answer is no error, but shows in the report, which is returned in any case.
func Run(ctx context.Context, open Opener, config Config) (Report, error) {
	db, err := open(ctx)
	if err != nil {
		return Report{}, err
	}
	defer db.Close()
	if !config.Quiet && config.BackupURL == "" && config.Team.Index == 0 {
		url, stop, err := serveBlobs(ctx, db)
		if err != nil {
			return Report{}, err
		}
		defer stop()
		config.BackupURL = url
	}
	r := &run{Config: config, open: open, db: db}
	return r.execute(ctx, r.steps)
}

// execute joins the other clients, takes some steps with them, and returns the report of them all.
func (r *run) execute(ctx context.Context, steps func(context.Context) error) (_ Report, err error) {
	if r.team, ctx, err = team.Join(ctx, r.Team); err != nil {
		return Report{}, err
	}
	defer func() { r.team.Leave(err) }()
	if err := r.watched(ctx, steps); err != nil {
		err = cmp.Or(context.Cause(ctx), err)
		return r.conclude(err), err
	}
	report, err := team.Fold(ctx, r.team, r.conclude(nil), func(sum, next Report) Report { return merged([]Report{sum, next}) })
	if err != nil {
		return r.conclude(err), err
	}
	return report, nil
}

// conclude returns the report of a run that ended with err.
func (r *run) conclude(err error) Report {
	report := r.report
	if r.ledger != nil {
		report.Violations, report.Findings = r.ledger.Violations()
	}
	if r.chain != nil {
		report.Backups, report.Links = len(r.chain.links), r.chain.taken
	}
	report.Phases = r.phases.list(report.Links)
	if err != nil {
		report.BrokenOff = err.Error()
	}
	if err != nil && report.Violations == 0 {
		report.Unchecked = report.Figures
	}
	if report.Violations > 0 || err != nil {
		report.Figures, report.Earlier = nil, nil
	}
	return report
}

func (r *run) steps(ctx context.Context) error {
	plans, err := team.Gather(ctx, r.team, r.plan())
	if err != nil {
		return err
	}
	if plans = slices.Compact(plans); len(plans) > 1 {
		return api.Errorf(api.Code_INVALID, "the clients have different flags: %s; %s", plans[0], plans[1])
	}
	resumed, err := r.begin(ctx)
	if err != nil {
		return err
	}
	if !r.Quiet {
		if r.chain, err = newChain(ctx, r); err != nil {
			return err
		}
	}
	if resumed {
		r.Logf("seed %d: going on with the rows under %s", r.report.Seed, r.report.Prefix)
		err = r.forget()
	} else {
		err = r.load(ctx)
	}
	if err != nil {
		return err
	}
	if r.mesh, err = team.Connect(ctx, r.team); err != nil {
		return err
	}
	defer r.mesh.Close()
	r.finishNotes = r.ledger.Confer(func(out []ledger.Notes) ([]ledger.Notes, error) { return team.Swap(r.mesh, out) }, r.team.Fail)
	// Unknown outcomes are settled through the handles, after the traffic.
	defer func() {
		if r.handles != nil {
			r.handles.Close()
		}
	}()
	if err := r.serve(ctx); err != nil {
		return errors.Join(err, r.salvage(ctx, err))
	}
	return r.check(ctx)
}

// settle completes the record, together with the other clients. It returns how many outcomes were unknown to this one.
func (r *run) settle(ctx context.Context) (int, error) {
	defer context.AfterFunc(ctx, r.mesh.Close)()
	settled, err := r.ledger.Settle(ctx)
	if err != nil {
		return 0, err
	}
	return settled, r.finishNotes()
}

// salvage saves the record of traffic that was broken off, so that its rows need not be loaded again.
func (r *run) salvage(ctx context.Context, cause error) error {
	r.team.Leave(cmp.Or(context.Cause(ctx), cause)) // Work that was cancelled does not know why.
	if r.Record == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), settleLimit)
	defer cancel()
	if _, err := r.settle(ctx); err != nil {
		return err
	}
	return r.save()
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

// persist repeats a step that a failing node can interrupt, a few times, and waits out an overload. Other errors are final.
func persist(ctx context.Context, step func() error) error {
	for attempt := 1; ; attempt++ {
		err := driver.Patiently(ctx, step)
		if !errors.Is(err, waybill.ErrUnavailable) || attempt == 5 || pace.Wait(ctx, time.Second) != nil {
			return err
		}
	}
}
