package importer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/base/retry"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const (
	checkpointVersion = 2
	// An import fails once it has lost sorted rows so many times with no partition done in between.
	maxSetbacks  = 10
	setbackPause = 250 * time.Millisecond
)

var probeSetback = probe.New("import_lost_sorted_rows")

// runner is the job.Runner of imports.
type runner struct{ *Service }

// task is one node's work on one import.
type task struct {
	*Service
	job  *job.Handle
	spec *api.ImportSpec
	// saved is the job's checkpoint, and what is still to be saved in it.
	saved *wire.ImportCheckpoint
	// sorters are the stores that may have a run set of rows, and derivers those that may have one of entries.
	sorters, derivers map[wire.StoreID]bool
	// indexes are those that the import has begun in.
	indexes []*wire.Index
	// leave frees the place that enterRanges took, if it took one.
	leave func()
}

// Retire implements job.Retirer.
func (r runner) Retire(tx *kv.Tx, id uint64) (bool, error) { return r.cfg.Protocol.Retire(tx, id) }

func (r runner) Undo(ctx context.Context, h *job.Handle) error {
	// The checkpoint is saved before the import begins, and the save is fenced. Even before then, backups list the end
	// of an import that could have succeeded.
	var spec api.ImportSpec
	dry := spec.UnmarshalVT(h.Spec()) == nil && spec.DryRun
	badInput := slices.Contains([]api.Code{api.Code_INVALID, api.Code_NOT_FOUND, api.Code_ALREADY_EXISTS}, h.Failure().GetCode())
	return r.cfg.Protocol.Undo(ctx, h, h.Checkpoint() != nil || !dry && !badInput)
}

func (r runner) Run(ctx context.Context, h *job.Handle) ([]byte, error) {
	t, err := r.resume(h)
	if err != nil {
		return nil, err
	}
	defer t.leaveRanges()
	if err := r.cfg.Protocol.Resume(ctx, h); err != nil {
		return nil, err
	}
	result := t.saved.Ingested
	if result == nil && h.Irrevocable() {
		return t.recount(ctx)
	}
	if result == nil {
		h.SetSoleCopy(streamed(t.spec) && !h.Inherited())
		result, err = t.load(ctx)
		h.SetSoleCopy(false)
		if err != nil {
			return nil, err
		}
	}
	if !t.spec.DryRun && !t.saved.Empty {
		if err := r.cfg.Protocol.Staged(ctx, h.ID(), staged(result)); err != nil {
			return nil, err
		}
	}
	holds := t.spec.Hold && !h.Released()
	if holds && h.Inherited() {
		// The order to commit may lie in lost history, and the ranges have carried it out (I8).
		committed, err := r.cfg.Protocol.HasCommitted(ctx, h.ID())
		if err != nil {
			return nil, err
		}
		holds = !committed
	}
	var hold error
	switch {
	case t.spec.DryRun:
	case holds:
		hold = job.Hold(api.ImportsHeldFor)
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
	t := &task{
		Service: r.Service, job: h, spec: new(api.ImportSpec),
		saved: &wire.ImportCheckpoint{SoFar: new(api.ImportResult)}, sorters: map[wire.StoreID]bool{}, derivers: map[wire.StoreID]bool{},
	}
	if h.Inherited() {
		for _, store := range r.cfg.DB.Router().Stores() {
			t.sorters[store], t.derivers[store] = true, true
		}
	}
	err := t.spec.UnmarshalVT(h.Spec())
	if err == nil && h.Checkpoint() != nil {
		t.saved, err = systable.Unmarshal[wire.ImportCheckpoint](h.Checkpoint(), checkpointVersion)
	}
	return t, err
}

// save stores a checkpoint, unless this is a dry run, which has nothing to undo.
func (t *task) save(ctx context.Context, checkpoint *wire.ImportCheckpoint) error {
	checkpoint.Version = checkpointVersion
	packed, err := checkpoint.MarshalVT()
	if err != nil || t.spec.DryRun {
		return err
	}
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
		return nil, explain(t.spec, &wire.IngestPartitionResponse_Clash{Key: exists.Key, Origin: exists.Origin})
	}
	if t.spec.Purge != nil {
		return &api.ImportResult{Deleted: ingested.Deleted - committed.Skipped, Skipped: committed.Skipped, Timestamp: committed.At}, err
	}
	return &api.ImportResult{
		Rows: ingested.Rows + ingested.Skipped - committed.Skipped, Skipped: committed.Skipped,
		Deleted: ingested.Deleted, Duplicates: ingested.Duplicates, Timestamp: committed.At,
	}, err
}

// recount returns the result of an import that has committed, though its checkpoint has been put back to before that.
func (t *task) recount(ctx context.Context) ([]byte, error) {
	committed, err := t.cfg.Protocol.Commit(ctx, t.job.ID())
	if err != nil {
		return nil, err
	}
	result := &api.ImportResult{Timestamp: committed.At, Skipped: committed.Skipped}
	for _, err := range t.cfg.Protocol.Shown(ctx, t.job.ID()) {
		if err != nil {
			return nil, err
		}
		result.Rows++
	}
	if result.Deleted, err = t.cfg.Protocol.Deleted(ctx, t.job.ID()); err != nil {
		return nil, err
	}
	return result.MarshalVT()
}

// load has all input sorted and then ingested, and whatever is lost on the way sorted again.
func (t *task) load(ctx context.Context) (*api.ImportResult, error) {
	if t.spec.Purge != nil {
		return t.purge(ctx)
	}
	if t.spec.Revert != nil {
		return t.revert(ctx)
	}
	for setbacks := 0; ; {
		before := accounted(t.saved.SoFar)
		err := t.attempt(ctx)
		lost, ok := errors.AsType[lostError](err)
		if !ok {
			return t.saved.Ingested, err
		}
		probeSetback.Hit()
		setbacks++
		if accounted(t.saved.SoFar) > before {
			setbacks = 0
		}
		if setbacks == maxSetbacks {
			return nil, api.Errorf(api.Code_UNAVAILABLE,
				"nodes keep losing their share of the sorted input (%v); run the import again once `waybill status` is healthy", lost)
		}
		if setbacks > 0 && !(retry.Policy{First: setbackPause, Max: maxSetbacks * setbackPause}).Wait(ctx, setbacks) {
			return nil, ctx.Err()
		}
	}
}

func (t *task) attempt(ctx context.Context) error {
	have, err := t.takeInventory(ctx)
	if err == nil && !have.complete() {
		if err = t.sortMissing(ctx, have); err == nil {
			have, err = t.takeInventory(ctx)
		}
	}
	switch {
	case err != nil:
		return err
	case !have.complete():
		return lostError{"a node went away after it had sorted a file"}
	case t.saved.Checksums != nil && !slices.Equal(t.saved.Checksums, have.checksums()):
		return api.Errorf(api.Code_REFUSED, "an input changed while the import ran; run it again")
	}
	if t.spec.ReplaceSpan != nil {
		return t.replace(ctx, have)
	}
	if have.rows > 0 {
		if err := t.ingest(ctx, have); err != nil {
			return err
		}
	}
	t.saved = &wire.ImportCheckpoint{Ingested: t.saved.SoFar, Empty: have.rows == 0}
	return t.save(ctx, t.saved)
}

func onExisting(rule api.ImportSpec_OnExisting) (_ wire.ImportStep_OnExisting, known bool) {
	step, known := map[api.ImportSpec_OnExisting]wire.ImportStep_OnExisting{
		api.ImportSpec_EXISTING_FAIL:    wire.ImportStep_FAIL,
		api.ImportSpec_EXISTING_SKIP:    wire.ImportStep_SKIP,
		api.ImportSpec_EXISTING_REPLACE: wire.ImportStep_REPLACE,
	}[rule]
	return step, known
}

func (t *task) ingest(ctx context.Context, have *inventory) error {
	if err := t.checkRoom(ctx, have); err != nil {
		return err
	}
	if err := t.enterRanges(ctx, have); err != nil {
		return err
	}
	if err := t.begin(ctx, have); err != nil {
		return err
	}
	if err := t.learnIndexes(ctx); err != nil {
		return err
	}
	p := t.newProgress(have.rows)
	if err := p.doPartitions(ctx, wire.IngestPartitionRequest_ROWS, have, p.done); err != nil {
		return err
	}
	// The dry run of a replacement counts the span's other rows among its deletions.
	if sum := t.saved.SoFar; accounted(sum) != have.rows && (!t.spec.DryRun || t.spec.ReplaceSpan == nil) {
		return api.Errorf(api.Code_INTERNAL, "%d rows were read, but %d were written, %d skipped and %d duplicates",
			have.rows, sum.Rows+sum.Deleted, sum.Skipped, sum.Duplicates)
	}
	return p.ingestEntries(ctx, have)
}

// begin settles which version of the input counts, and readies the ranges for it, unless they have taken some.
func (t *task) begin(ctx context.Context, have *inventory) error {
	t.saved.Checksums = have.checksums()
	if t.spec.DryRun || len(t.saved.Done) > 0 {
		return nil
	}
	t.job.Report(api.PhaseIngesting, 0, have.rows, "rows")
	// This is saved since the job may pass to a node that has yet to hear of the cluster's version.
	has := t.cfg.Protocol.Has
	t.saved.EntriesApart = has == nil || has(protocol.EntriesApart)
	if err := t.save(ctx, t.saved); err != nil {
		return err
	}
	if err := t.cfg.Protocol.Presplit(ctx, have.samples); err != nil {
		return err
	}
	rule, _ := onExisting(t.spec.OnExisting)
	if t.spec.ReplaceSpan != nil {
		rule = wire.ImportStep_REPLACE_SPAN
	}
	return t.cfg.Protocol.BeginGuarded(ctx, t.job.ID(), have.span, rule, sinceOf(t.spec))
}
