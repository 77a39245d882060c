package workload

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/dev"
	"github.com/tallowmere/waybill/internal/workload/ledger"
	"github.com/tallowmere/waybill/internal/workload/team"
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
	if _, err := r.backUp(ctx); err != nil {
		return err
	}
	r.Logf("took the first backup")
	backups := time.Duration(cmp.Or(r.Backups, DefaultBackups))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for i := time.Duration(1); i < backups && r.team.Index == 0; i++ {
			if err := sleep(ctx, time.Until(started.Add(i*r.Duration/backups))); err != nil {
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
			if err := sleep(ctx, time.Until(started.Add(step.percent*r.Duration/100))); err != nil {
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

// backUp takes a backup once all clients are ready for it.
func (r *run) backUp(ctx context.Context) (waybill.Link, error) {
	if err := r.team.Wait(ctx); err != nil {
		return waybill.Link{}, err
	}
	return team.Once(ctx, r.team, func() (waybill.Link, error) { return r.chain.extend(ctx) })
}

func (r *run) abortImport(ctx context.Context) error {
	options := waybill.ImportOptions{Hold: true, OnExisting: waybill.ReplaceExisting, Repeatable: true}
	started := time.Now()
	held, err := r.db.ImportRows(ctx, importRows(r.ledger.AbortedImport()), options)
	if err != nil {
		return fmt.Errorf("run the import that is to abort: %w", err)
	}
	rows, backupErr := team.Sum(ctx, r.team, int64(held.Rows))
	r.report.AbortedImport = &Import{Rows: rows, Seconds: rounded(time.Since(started).Seconds())}
	var link waybill.Link
	if backupErr == nil {
		r.Logf("imported %d rows and held them", rows)
		link, backupErr = r.backUp(ctx)
	}
	started = time.Now()
	// Even an interrupted run aborts its import, which would otherwise be held for a day.
	abortCtx, cancel := outlast(ctx, 5*time.Second)
	defer cancel()
	if err := r.db.AbortImport(abortCtx, held.Job); err != nil {
		return fmt.Errorf("abort import %v: %w", held.Job, err)
	}
	if backupErr != nil {
		return backupErr
	}
	if err := r.team.Wait(ctx); err != nil {
		return err
	}
	r.report.AbortedImport.AbortSeconds = rounded(time.Since(started).Seconds())
	after, err := team.Once(ctx, r.team, func() (waybill.Timestamp, error) { return r.db.Now(ctx) })
	if err != nil {
		return err
	}
	r.chain.remember("inside the aborted import", link.End)
	r.chain.remember("just after the abort", after)
	r.report.ImportsAborted += r.team.Size
	r.Logf("took a backup and aborted the import")
	return nil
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
	r.unsure = true
	rows, skipped := r.ledger.CommittedImport()
	done, err := r.db.ImportRows(ctx, importRows(rows), waybill.ImportOptions{OnExisting: waybill.SkipExisting, Repeatable: true})
	if err != nil {
		return fmt.Errorf("run the import that is to commit: %w", err)
	}
	if done.Skipped != skipped {
		r.ledger.Violatef("the import skipped %d rows, but %d of its keys exist", done.Skipped, skipped)
	}
	results, err := team.Gather(ctx, r.team, done)
	if err != nil {
		return err
	}
	var timestamps []uint64
	var total uint64
	for _, result := range results {
		timestamps, total = append(timestamps, uint64(result.Timestamp)), total+result.Rows
	}
	r.ledger.Imported(timestamps...)
	r.unsure = false
	r.chain.remember("just before the import's commit", results[0].Timestamp-1)
	r.chain.remember("at the import's commit", results[0].Timestamp)
	r.report.ImportsCommitted += r.team.Size
	r.Logf("imported %d rows and committed them", total)
	return nil
}

func importRows(rows iter.Seq2[[]byte, []byte]) iter.Seq2[waybill.Row, error] {
	return func(yield func(waybill.Row, error) bool) {
		for key, value := range rows {
			if !yield(waybill.Row{Key: key, Value: value}, nil) {
				return
			}
		}
	}
}

func (r *run) purge(ctx context.Context) error {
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
	if r.cluster == nil || len(r.cluster.Nodes) < 3 {
		return nil
	}
	count := uint64(len(r.cluster.Nodes))
	started, calm := time.Now(), traffic.Disturb()
	defer func() {
		calm()
		r.report.DisturbedSeconds += rounded(time.Since(started).Seconds())
	}()
	if err := fault(ctx, r.cluster.Nodes[(r.Seed%count+nth)%count]); err != nil {
		return err
	}
	return sleep(ctx, min(max(r.Duration/15, 2*time.Second), maxAftermath))
}

func (r *run) kill(ctx context.Context, node *dev.Node) error {
	// The process takes its CPU count with it.
	if err := r.cpu.restarting(ctx, node.ID, node.Kill); err != nil {
		return err
	}
	r.report.NodesKilled++
	r.Logf("killed node %d", node.ID)
	if err := sleep(ctx, outage); err != nil {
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
	return sleep(ctx, outage)
}
