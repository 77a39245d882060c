package workload

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/programs/dev"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/ledger"
	"github.com/tallowmere/waybill/internal/programs/workload/team"
)

const (
	// outage is long enough that the other nodes must take over.
	outage = 4 * time.Second
	// maxAftermath is the longest that requests are counted apart after a node is back.
	maxAftermath = 10 * time.Second
	restartLimit = time.Minute
)

// events makes everything happen that is not quiet, save the lease moves. Each step waits for its
// share of the duration and for the step before. The incrementals keep their own time.
func (r *run) events(ctx context.Context, traffic *ledger.Traffic) error {
	started := time.Now()
	if _, err := team.Once(ctx, r.team, func() (waybill.Link, error) { return r.chain.extend(ctx) }); err != nil {
		return err
	}
	r.Logf("took the first backup")
	backups := time.Duration(cmp.Or(r.Backups, DefaultBackups))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for i := time.Duration(1); i < backups && r.team.Index == 0; i++ {
			if err := pace.Wait(ctx, time.Until(started.Add(i*r.Duration/backups))); err != nil {
				return err
			}
			if _, err := r.chain.extend(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	group.Go(func() error {
		for _, step := range []struct {
			percent time.Duration
			name    string
			do      func(context.Context) error
		}{
			{5, StepAbort, r.abortImport},
			{25, "", func(ctx context.Context) error { return r.disturb(ctx, traffic, 0, r.kill) }},
			{50, StepPurge, r.purge},
			{55, StepCommit, r.commitImport},
			{70, "", func(ctx context.Context) error { return r.disturb(ctx, traffic, 1, r.cutOff) }},
		} {
			if r.skips(step.name) {
				continue
			}
			if err := pace.Wait(ctx, time.Until(started.Add(step.percent*r.Duration/100))); err != nil {
				return err
			}
			if err := step.do(ctx); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

func (r *run) abortImport(ctx context.Context) error {
	started := time.Now()
	end := r.phases.begin("import until held")
	held, err := r.runImport(ctx, StepAbort, waybill.ImportOptions{Hold: true, OnExisting: waybill.ReplaceExisting})
	end()
	if err != nil {
		return fmt.Errorf("run the import that is to abort: %w", err)
	}
	r.report.AbortedImport = &Import{Rows: held.Rows, Seconds: rounded(time.Since(started).Seconds())}
	r.Logf("imported %d rows and held them", held.Rows)
	moments, err := team.Once(ctx, r.team, func() ([]moment, error) { return r.backUpAndAbort(ctx, held.Job) })
	if err != nil {
		return err
	}
	r.chain.moments = append(r.chain.moments, moments...)
	r.report.ImportsAborted++
	r.Logf("took a backup and aborted the import")
	return nil
}

func (r *run) backUpAndAbort(ctx context.Context, job waybill.JobID) ([]moment, error) {
	link, backupErr := r.chain.extend(ctx)
	// Even an interrupted run aborts its import, which would otherwise be held for a day.
	abortCtx, cancel := outlast(ctx, 5*time.Second)
	defer cancel()
	started := time.Now()
	defer r.phases.begin("abort")()
	if err := driver.Patiently(abortCtx, func() error { return r.db.AbortImport(abortCtx, job) }); err != nil {
		return nil, fmt.Errorf("abort import %v: %w", job, err)
	}
	if backupErr != nil {
		return nil, backupErr
	}
	r.report.AbortedImport.AbortSeconds = rounded(time.Since(started).Seconds())
	after, err := driver.PatientlyGet(ctx, r.db.Now)
	return []moment{{"inside the aborted import", link.End}, {"just after the abort", after}}, err
}

// outlast returns a context that ends some time after its parent.
func outlast(parent context.Context, by time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(context.WithoutCancel(parent))
	stop := context.AfterFunc(parent, func() { time.AfterFunc(by, cancel) })
	return ctx, func() {
		stop()
		cancel()
	}
}

func (r *run) commitImport(ctx context.Context) error {
	defer r.phases.begin("import that commits")()
	r.unsure = true
	_, skipped := r.ledger.CommittedImport()
	done, err := r.runImport(ctx, StepCommit, waybill.ImportOptions{OnExisting: waybill.SkipExisting})
	if err != nil {
		return fmt.Errorf("run the import that is to commit: %w", err)
	}
	if done.Skipped != skipped && r.team.Index == 0 {
		r.ledger.Violatef("the import skipped %d rows, but %d of its keys exist", done.Skipped, skipped)
	}
	r.ledger.Imported(uint64(done.Timestamp))
	r.unsure = false
	r.chain.remember("just before the import's commit", done.Timestamp-1)
	r.chain.remember("at the import's commit", done.Timestamp)
	r.report.ImportsCommitted++
	r.Logf("imported %d rows and committed them", done.Rows)
	return nil
}

func (r *run) purge(ctx context.Context) error {
	defer r.phases.begin("purge")()
	r.unsure = true
	purged, err := r.ledger.Purge(ctx)
	if err != nil {
		return err
	}
	r.unsure = false
	if r.report.RowsPurged, err = team.Sum(ctx, r.team, purged); err == nil {
		r.Logf("purged %d old events", r.report.RowsPurged)
	}
	return err
}

// disturb applies the run's nth fault to a node that the seed picks, if the cluster is the
// workload's own and can spare one.
func (r *run) disturb(ctx context.Context, traffic *ledger.Traffic, nth uint64, fault func(context.Context, *dev.Node) error) error {
	if !r.Faults {
		return nil
	}
	started, calm := time.Now(), traffic.Disturb()
	defer func() {
		calm()
		r.report.DisturbedSeconds += rounded(time.Since(started).Seconds())
	}()
	if err := r.team.Wait(ctx); err != nil {
		return err
	}
	if _, err := team.Once(ctx, r.team, func() (bool, error) {
		count := uint64(len(r.cluster.Nodes))
		return true, fault(ctx, r.cluster.Nodes[(r.Seed%count+nth)%count])
	}); err != nil {
		return err
	}
	return pace.Wait(ctx, min(max(r.Duration/15, 2*time.Second), maxAftermath))
}

func (r *run) kill(ctx context.Context, node *dev.Node) error {
	// The process takes its CPU count with it.
	if err := r.cpu.restarting(ctx, node.ID, node.Kill); err != nil {
		return err
	}
	r.report.NodesKilled++
	r.Logf("killed node %d", node.ID)
	if err := pace.Wait(ctx, outage); err != nil {
		return err
	}
	if err := node.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, restartLimit)
	defer cancel()
	if err := node.AwaitReady(ctx); err != nil {
		return fmt.Errorf("node %d did not come back: %w", node.ID, err)
	}
	r.Logf("node %d is back", node.ID)
	return nil
}

func (r *run) cutOff(ctx context.Context, node *dev.Node) error {
	heal, err := r.cluster.CutOff(node)
	if err != nil {
		return err
	}
	defer heal()
	r.report.NodesCutOff++
	r.Logf("cut node %d off from the others for %v", node.ID, outage)
	return pace.Wait(ctx, outage)
}
