package workload

import (
	"context"
	"fmt"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/dev"
	"github.com/tallowmere/waybill/internal/workload/ledger"
)

const (
	// outage is long enough that the other nodes must take over.
	outage = 4 * time.Second
	// maxAftermath is the longest that requests are counted apart after a node is back.
	maxAftermath = 10 * time.Second
	restartLimit = time.Minute
	// regularBackups is how many incrementals are spread over the run's duration.
	regularBackups = 6
)

// events makes everything happen that is not quiet, save the lease moves. Each step waits for its
// share of the duration and for the step before. The incrementals keep their own time.
func (r *run) events(ctx context.Context, traffic *ledger.Traffic) error {
	started := time.Now()
	if _, err := r.chain.extend(ctx); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for i := time.Duration(1); i < regularBackups; i++ {
			if err := sleep(ctx, time.Until(started.Add(i*r.Duration/regularBackups))); err != nil {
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
			do      func(context.Context) error
		}{
			{5, r.abortImport},
			{25, func(ctx context.Context) error { return r.disturb(ctx, traffic, 0, r.kill) }},
			{50, r.purge},
			{55, r.commitImport},
			{70, func(ctx context.Context) error { return r.disturb(ctx, traffic, 1, r.cutOff) }},
		} {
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

func (r *run) abortImport(ctx context.Context) error {
	options := waybill.ImportOptions{Hold: true, OnExisting: waybill.ReplaceExisting, Repeatable: true}
	held, err := r.db.ImportRows(ctx, importRows(r.ledger.AbortedImport()), options)
	if err != nil {
		return fmt.Errorf("run the import that is to abort: %w", err)
	}
	link, backupErr := r.chain.extend(ctx)
	// Even an interrupted run aborts its import, which would otherwise be held for a day.
	abortCtx, cancel := outlast(ctx, 5*time.Second)
	defer cancel()
	if err := r.db.AbortImport(abortCtx, held.Job); err != nil {
		return fmt.Errorf("abort import %v: %w", held.Job, err)
	}
	if backupErr != nil {
		return backupErr
	}
	after, err := r.db.Now(ctx)
	if err != nil {
		return err
	}
	r.chain.remember("inside the aborted import", link.End)
	r.chain.remember("just after the abort", after)
	r.report.ImportsAborted++
	r.Logf("imported %d rows, took a backup and aborted the import", held.Rows)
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
	rows, skipped := r.ledger.CommittedImport()
	done, err := r.db.ImportRows(ctx, importRows(rows), waybill.ImportOptions{OnExisting: waybill.SkipExisting, Repeatable: true})
	if err != nil {
		return fmt.Errorf("run the import that is to commit: %w", err)
	}
	if done.Skipped != skipped {
		r.ledger.Violatef("the import skipped %d rows, but %d of its keys exist", done.Skipped, skipped)
	}
	r.ledger.Imported(uint64(done.Timestamp))
	r.chain.remember("just before the import's commit", done.Timestamp-1)
	r.chain.remember("at the import's commit", done.Timestamp)
	r.report.ImportsCommitted++
	r.Logf("imported %d rows and committed them", done.Rows)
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

func (r *run) purge(ctx context.Context) (err error) {
	if r.report.RowsPurged, err = r.ledger.Purge(ctx); err == nil {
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
