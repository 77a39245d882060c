package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/importer/extsort"
	"github.com/tallowmere/waybill/internal/ingest"
	"github.com/tallowmere/waybill/internal/job"
	"github.com/tallowmere/waybill/internal/span"
	"github.com/tallowmere/waybill/internal/systable"
)

const checkpointVersion = 1

// runner is the job.Runner of imports.
type runner struct{ *Service }

// task is one node's work on one import.
type task struct {
	*Service
	job  *job.Handle
	spec *api.ImportSpec
	// saved is the job's checkpoint, or nil.
	saved *wire.ImportCheckpoint
	// sorted is the input, if this turn at the job has read it.
	sorted *input
}

func (r runner) Undo(ctx context.Context, h *job.Handle) error {
	// The checkpoint is saved before the import begins, and the save is fenced.
	if h.Checkpoint() == nil {
		return nil
	}
	return r.cfg.Protocol.Undo(ctx, h)
}

func (r runner) Run(ctx context.Context, h *job.Handle) ([]byte, error) {
	t, err := r.resume(h)
	if err != nil {
		return nil, err
	}
	result := t.saved.GetIngested()
	if result == nil {
		closeSort, err := t.startSort(ctx)
		if err != nil {
			return nil, err
		}
		defer closeSort()
		if result, err = t.load(ctx); err != nil {
			return nil, err
		}
	}
	var hold error
	switch {
	case t.spec.DryRun:
	case t.spec.Hold && !h.Released():
		hold = job.Hold(r.cfg.HoldLimit)
	default:
		if result, err = t.commit(ctx, result); err != nil {
			return nil, err
		}
	}
	packed, err := result.MarshalVT()
	if err != nil {
		return nil, err
	}
	return packed, hold
}

func (r runner) resume(h *job.Handle) (*task, error) {
	t := &task{Service: r.Service, job: h, spec: new(api.ImportSpec)}
	err := t.spec.UnmarshalVT(h.Spec())
	if err == nil && h.Checkpoint() != nil {
		t.saved, err = systable.Unmarshal[wire.ImportCheckpoint](h.Checkpoint(), checkpointVersion)
	}
	return t, err
}

func (t *task) save(ctx context.Context, checkpoint *wire.ImportCheckpoint) error {
	checkpoint.Version = checkpointVersion
	packed, err := checkpoint.MarshalVT()
	if err != nil {
		return err
	}
	t.saved = checkpoint
	return t.job.Save(ctx, packed)
}

// commit returns the final result, given the one that ingestion foresaw.
func (t *task) commit(ctx context.Context, ingested *api.ImportResult) (_ *api.ImportResult, err error) {
	t.job.Report(api.PhaseCommitting, 0, 0, "")
	var committed ingest.Committed
	if t.saved.Empty {
		committed.At, err = t.cfg.DB.Router().Now(ctx)
	} else {
		committed, err = t.cfg.Protocol.Commit(ctx, t.job.ID())
	}
	if exists, ok := errors.AsType[*ingest.ExistsError](err); ok {
		return nil, errExists(t.spec, exists.Key, exists.Origin)
	}
	return &api.ImportResult{
		Rows: ingested.Rows + ingested.Skipped - committed.Skipped, Skipped: committed.Skipped,
		Duplicates: ingested.Duplicates, Timestamp: committed.At,
	}, err
}

// startSort waits until the node has room for another sort.
func (t *task) startSort(ctx context.Context) (closeSort func(), err error) {
	if err := t.sorts.Acquire(ctx, 1); err != nil {
		return nil, t.refuseUpload(err)
	}
	// An earlier turn at the same job may still be at work on this node, so the ID is not enough.
	dir := t.cfg.FS.PathJoin(t.cfg.Dir, fmt.Sprintf("%d-%x", t.job.ID(), rand.Uint32()))
	t.sorted = &input{spec: t.spec, sorter: extsort.New(ctx, t.cfg.FS, dir, t.cfg.Sort)}
	return func() {
		_ = t.sorted.sorter.Close() // What is left only takes up space.
		t.sorts.Release(1)
	}, nil
}

// load reads and sorts the input, and ingests it unless this is a dry run.
func (t *task) load(ctx context.Context) (*api.ImportResult, error) {
	in := t.sorted
	checksums, err := t.gather(ctx, in)
	if err != nil {
		return nil, err
	}
	if err := in.sorter.Finish(); err != nil {
		return nil, err
	}
	if t.spec.DryRun {
		return t.preview(ctx, in)
	}
	if t.saved != nil && !slices.Equal(t.saved.Checksums, checksums) {
		return nil, api.Errorf(api.Code_REFUSED, "an input changed while the import ran; run it again")
	}
	result := new(api.ImportResult)
	if in.rows > 0 {
		if err := t.save(ctx, &wire.ImportCheckpoint{Checksums: checksums}); err != nil {
			return nil, err
		}
		if result, err = t.ingest(ctx, in); err != nil {
			return nil, err
		}
	}
	return result, t.save(ctx, &wire.ImportCheckpoint{Ingested: result, Empty: in.rows == 0})
}

func onExisting(rule api.ImportSpec_OnExisting) (_ wire.ImportStep_OnExisting, known bool) {
	step, known := map[api.ImportSpec_OnExisting]wire.ImportStep_OnExisting{
		api.ImportSpec_EXISTING_FAIL:    wire.ImportStep_FAIL,
		api.ImportSpec_EXISTING_SKIP:    wire.ImportStep_SKIP,
		api.ImportSpec_EXISTING_REPLACE: wire.ImportStep_REPLACE,
	}[rule]
	return step, known
}

func (t *task) ingest(ctx context.Context, in *input) (*api.ImportResult, error) {
	protocol := t.cfg.Protocol
	t.job.Report(api.PhaseIngesting, 0, in.rows, "rows")
	samples := in.samples.sorted()
	if err := protocol.Presplit(ctx, samples); err != nil {
		return nil, err
	}
	rule, _ := onExisting(t.spec.OnExisting)
	if err := protocol.Begin(ctx, t.job.ID(), in.span(), rule); err != nil {
		return nil, err
	}
	result, err := t.ingestLanes(ctx, in, in.lanes(samples))
	if exists, ok := errors.AsType[*ingest.ExistsError](err); ok {
		return nil, errExists(t.spec, exists.Key, exists.Origin)
	}
	if err == nil && result.Rows+result.Skipped+result.Duplicates != in.rows {
		return nil, api.Errorf(api.Code_INTERNAL, "%d rows were read, but %d were written, %d skipped and %d duplicates",
			in.rows, result.Rows, result.Skipped, result.Duplicates)
	}
	return result, err
}

// ingestLanes works on several spans at once, since one merge is too slow, and a range takes one block at a time.
func (t *task) ingestLanes(ctx context.Context, in *input, lanes []span.Span) (*api.ImportResult, error) {
	var done, written, skipped, duplicates atomic.Uint64
	group, ctx := errgroup.WithContext(ctx)
	for _, lane := range lanes {
		group.Go(func() error {
			w := t.cfg.Protocol.NewWriter(ctx, t.job.ID(), func(rows uint64) {
				t.job.Report(api.PhaseIngesting, done.Add(rows), in.rows, "rows")
			})
			repeats, err := in.distinct(lane, func(row *extsort.Row) error {
				if t.spec.OnExisting != api.ImportSpec_EXISTING_FAIL {
					return w.Add(row.Key, row.Value)
				}
				return w.AddFrom(originOf(t.spec, row.Order), row.Key, row.Value)
			})
			counts, closeErr := w.Close()
			written.Add(counts.Written)
			skipped.Add(counts.Skipped)
			duplicates.Add(repeats)
			return cmp.Or(err, closeErr)
		})
	}
	err := group.Wait()
	return &api.ImportResult{Rows: written.Load(), Skipped: skipped.Load(), Duplicates: duplicates.Load()}, err
}
