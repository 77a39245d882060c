package restore

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// runner is the job.Runner for restores.
type runner struct{ Config }

// run is one owner's work on a restore.
type run struct {
	Config
	handle *job.Handle
	req    *api.StartRestoreRequest
	saved  *wire.RestoreCheckpoint
	// linkLacksOwnIDs says that the plan's layers have no outcomes, though the restore replaces those.
	linkLacksOwnIDs bool
	// foreign is what mayBeForeign says of the plan.
	foreign bool
	// usedIDs, if set, reads the outcomes in a backup of which only some keys are restored.
	usedIDs *chainpb.Plan
	// stretch is set in a standby.
	stretch *chain.Stretch
	// toldBlanks is how many of its chain's periods without a state this owner has told the ranges of.
	toldBlanks int
}

func (r runner) Run(ctx context.Context, h *job.Handle) ([]byte, error) {
	run := &run{Config: r.Config, handle: h, req: &api.StartRestoreRequest{}, saved: &wire.RestoreCheckpoint{}}
	if err := run.req.UnmarshalVT(h.Spec()); err != nil {
		return nil, err
	}
	if err := run.saved.UnmarshalVT(h.Checkpoint()); err != nil {
		return nil, err
	}
	if err := r.Protocol.Resume(ctx, h); err != nil {
		return nil, err
	}
	if !run.ingested() {
		ingest := run.ingest
		if h.Irrevocable() {
			ingest = run.recount
		}
		if err := ingest(ctx); err != nil {
			return nil, err
		}
	}
	r.unpin(ctx, h)
	result, err := run.result()
	if err != nil {
		return nil, err
	}
	if !run.req.DryRun {
		if err := run.stageDeletions(ctx); err != nil {
			return nil, err
		}
		result.Deleted = run.saved.GetDeletions()
		h.Report(api.PhaseCommitting, 0, 0, "")
		if err := r.Protocol.Staged(ctx, h.ID(), result.Rows+result.Deleted); err != nil {
			return nil, err
		}
		committed, err := r.Protocol.Commit(ctx, h.ID())
		if err != nil {
			return nil, err
		}
		if err := run.closeEmpty(ctx, committed.At); err != nil {
			return nil, err
		}
		if result.Timestamp = committed.At; run.restoresOwnIDs() {
			if err := run.dropLaterOutcomes(ctx, committed.At); err != nil {
				return nil, err
			}
		}
		if run.target().Covers(keys.Users) && !run.req.ReplaceSpan { // A live cluster keeps to its own indexes.
			result.Indexes, err = r.Indexes.Restore(ctx, h, run.saved.Setup.GetIndexes())
			if err != nil {
				return nil, err
			}
		}
	}
	return result.MarshalVT()
}

// Storage implements job.StorageUser.
func (runner) Storage(h *job.Handle) (*wire.TryStorageRequest, error) {
	var req api.StartRestoreRequest
	err := req.UnmarshalVT(h.Spec())
	return &wire.TryStorageRequest{Url: req.Url}, err
}

// Retire implements job.Retirer.
func (r runner) Retire(tx *kv.Tx, id uint64) (bool, error) { return r.Protocol.Retire(tx, id) }

func (r runner) Undo(ctx context.Context, h *job.Handle) error {
	var req api.StartRestoreRequest
	dry := req.UnmarshalVT(h.Spec()) == nil && req.DryRun
	err := r.Protocol.UndoRestore(ctx, h, !dry)
	if err != nil || h.Checkpoint() == nil {
		return err
	}
	r.unpin(ctx, h)
	var saved wire.RestoreCheckpoint
	if dry || len(req.IntoPrefix) > 0 || saved.UnmarshalVT(h.Checkpoint()) == nil && chain.Overlaps(chainpb.Set(saved.Spans), keys.Txns) {
		return nil
	}
	return withdrawRefusals(ctx, r.DB, h.Created())
}

func (r runner) unpin(ctx context.Context, h *job.Handle) {
	var req api.StartRestoreRequest
	if req.UnmarshalVT(h.Spec()) != nil {
		return
	}
	if store, err := r.Blobs(ctx, req.Url); err == nil {
		archive.Unpin(ctx, store, h.ID())
	}
}

func (r *run) planned() bool { return r.saved.Plan != nil }

func (r *run) ingested() bool {
	return r.planned() && len(chain.Minus(chainpb.Set(r.saved.Spans), chainpb.Set(r.saved.Done))) == 0
}

func (r *run) ingest(ctx context.Context) (err error) {
	r.handle.Report("planning", 0, 0, "")
	store, err := r.Blobs(ctx, r.req.Url)
	if err != nil {
		return err
	}
	begun := r.planned()
	plan, stopRenewing, err := r.pinnedPlan(ctx, store)
	if err != nil {
		return err
	}
	defer stopRenewing()
	defer func() { archive.TraceFlaws(ctx, store, plan.Chain, err) }()
	// First of all, since readers are told that the rows do not exist until then.
	if err := r.reserve(ctx, plan); err != nil {
		return err
	}
	if !begun {
		if err := r.checkRoom(ctx, "the restore", plan); err != nil {
			return err
		}
	}
	if err := r.noteEmpty(ctx, plan); err != nil {
		return err
	}
	sections, err := archive.Sections(ctx, store, plan, r.unitBytes(plan, archive.Weight(plan.Layers)))
	if err != nil {
		return err
	}
	if err := r.presplit(ctx, sections, 0); err != nil {
		return err
	}
	if err := r.admitUnknown(ctx, plan); err != nil {
		return err
	}
	if err := r.refuseUsedIDs(ctx, store); err != nil {
		return err
	}
	if err := r.keepEarlierOutcomes(ctx, plan); err != nil {
		return err
	}
	if err := r.mergeAll(ctx, store, plan, sections); err != nil {
		return err
	}
	if !r.ingested() {
		return api.Errorf(api.Code_INTERNAL, "the restore's units left keys out")
	}
	r.saved.Pin = nil
	return r.save(ctx, r.saved)
}

func (r *run) save(ctx context.Context, checkpoint *wire.RestoreCheckpoint) error {
	encoded, err := checkpoint.MarshalVT()
	if err != nil {
		return err
	}
	return r.handle.Save(ctx, encoded)
}

// target returns the key space that the rows will land in.
func (r *run) target() span.Span {
	return target(chain.Hull(chainpb.Set(r.saved.Spans)), r.req.IntoPrefix)
}

// reserve claims the target.
func (r *run) reserve(ctx context.Context, plan *chainpb.Plan) error {
	if r.req.ReplaceSpan {
		return r.reserveLive(ctx, plan)
	}
	into := r.target()
	// Begin is the check that counts. This one keeps a restore that will be refused from making live keys busy.
	for row, err := range r.DB.Scan(ctx, into.Intersect(keys.Users), kv.ScanOptions{Limit: 1}) {
		if api.HasCode(err, api.Code_SPAN_BUSY) && !r.req.DryRun {
			break // The reservation may be that of this job's last owner.
		}
		if err != nil {
			return err
		}
		return api.Errorf(api.Code_ALREADY_EXISTS,
			"a restore needs key space with no live rows, and among %s there is %q: restore a narrower span, or use --into-prefix or --replace-span",
			chain.Describe(span.Set{into}), keys.Bare(row.Key))
	}
	if r.req.DryRun {
		return nil
	}
	asOf := plan.AsOf
	if plan.Cluster != r.DB.Router().Node().Cluster {
		asOf = 1 // Nothing of this cluster's own history comes back.
	}
	return r.Protocol.Reserve(ctx, r.handle.ID(), into, asOf, r.sharedFrom(plan))
}

// sharedFrom returns since when another cluster has had its own history of the restored keys, or zero if none has (S11).
func (r *run) sharedFrom(plan *chainpb.Plan) hlc.Timestamp {
	if len(r.req.IntoPrefix) > 0 || plan.Cluster == r.DB.Router().Node().Cluster {
		return 0
	}
	return 1 // A restore brings no past, so the two differ before the plan's time too.
}

func (r *run) presplit(ctx context.Context, units []archive.Unit, toCome uint64) error {
	if r.req.DryRun || len(units) < 2 {
		return nil
	}
	var samples []ingest.Sample
	for _, unit := range units {
		if start := target(unit.Span, r.req.IntoPrefix).Start; len(keys.Bare(start)) <= api.MaxKeyBytes {
			samples = append(samples, ingest.Sample{Key: start, Bytes: unit.Weight})
		}
	}
	return r.Protocol.PresplitPart(ctx, samples, toCome)
}
