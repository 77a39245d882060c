package restore

import (
	"bytes"
	"context"
	"crypto/sha256"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/archive"
	"github.com/tallowmere/waybill/internal/blob"
	"github.com/tallowmere/waybill/internal/chain"
	"github.com/tallowmere/waybill/internal/ingest"
	"github.com/tallowmere/waybill/internal/job"
	"github.com/tallowmere/waybill/internal/keys"
	"github.com/tallowmere/waybill/internal/kv"
	"github.com/tallowmere/waybill/internal/probe"
	"github.com/tallowmere/waybill/internal/span"
)

var probeResumed = probe.New("restore_resumed")

// runner is the job.Runner for restores.
type runner struct{ Config }

// run is one owner's work on a restore.
type run struct {
	Config
	handle *job.Handle
	req    *api.StartRestoreRequest
	saved  *wire.RestoreCheckpoint
}

func (r runner) Run(ctx context.Context, h *job.Handle) ([]byte, error) {
	run := &run{Config: r.Config, handle: h, req: &api.StartRestoreRequest{}, saved: &wire.RestoreCheckpoint{}}
	if err := run.req.UnmarshalVT(h.Spec()); err != nil {
		return nil, err
	}
	if err := run.saved.UnmarshalVT(h.Checkpoint()); err != nil {
		return nil, err
	}
	if !run.ingested() {
		if err := run.ingest(ctx); err != nil {
			return nil, err
		}
	}
	sum := decodeSum(run.saved.Sum)
	result := &api.RestoreResult{AsOf: run.saved.AsOf, Rows: sum.Rows, Fingerprint: sum.String()}
	if !run.req.DryRun {
		h.Report(api.PhaseCommitting, 0, 0, "")
		committed, err := r.Protocol.Commit(ctx, h.ID())
		if err != nil {
			return nil, err
		}
		result.Timestamp = committed.At
	}
	return result.MarshalVT()
}

func (r runner) Undo(ctx context.Context, h *job.Handle) error { return r.Protocol.Undo(ctx, h) }

func (r *run) planned() bool { return r.saved.Plan != nil }

func (r *run) ingested() bool {
	return r.planned() && len(chain.Minus(chainpb.Set(r.saved.Spans), chainpb.Set(r.saved.Done))) == 0
}

func (r *run) ingest(ctx context.Context) error {
	r.handle.Report("planning", 0, 0, "")
	store, err := r.Blobs(ctx, r.req.Url)
	if err != nil {
		return err
	}
	plan, err := r.plan(ctx, store)
	if err != nil {
		return err
	}
	units, err := r.cut(ctx, store, plan)
	if err != nil {
		return err
	}
	if err := r.reserve(ctx, units); err != nil {
		return err
	}
	if err := r.mergeAll(ctx, plan, units); err != nil {
		return err
	}
	if !r.ingested() {
		return api.Errorf(api.Code_INTERNAL, "the restore's units left keys out")
	}
	return r.save(ctx, r.saved)
}

// plan returns the same plan for every owner of the job, whatever was added to the chain meanwhile.
func (r *run) plan(ctx context.Context, store blob.Store) (*chainpb.Plan, error) {
	catalog, err := archive.Load(ctx, store)
	if err != nil {
		return nil, err
	}
	asOf := r.req.AsOf
	want, err := chain.Wanted(r.req.Span)
	if err != nil {
		return nil, err
	}
	if r.planned() {
		probeResumed.Hit()
		asOf, want = r.saved.AsOf, chainpb.Set(r.saved.Spans)
	}
	plan, err := catalog.Plan(asOf, want)
	if err != nil {
		return nil, err
	}
	hash, err := hashPlan(plan)
	switch {
	case err != nil:
		return nil, err
	case !r.planned():
		r.saved = &wire.RestoreCheckpoint{AsOf: plan.AsOf, Spans: plan.Spans, Plan: hash}
		return plan, r.save(ctx, r.saved)
	case !bytes.Equal(hash, r.saved.Plan):
		return nil, api.Errorf(api.Code_REFUSED, "the backup's links changed during the restore: run it again")
	}
	return plan, nil
}

func hashPlan(plan *chainpb.Plan) ([]byte, error) {
	encoded, err := plan.MarshalVT()
	sum := sha256.Sum256(encoded)
	return sum[:], err
}

func (r *run) save(ctx context.Context, checkpoint *wire.RestoreCheckpoint) error {
	encoded, err := checkpoint.MarshalVT()
	if err != nil {
		return err
	}
	return r.handle.Save(ctx, encoded)
}

// reserve claims the key space that the rows will land in, and splits it to take them.
func (r *run) reserve(ctx context.Context, units []archive.Unit) error {
	into := target(chain.Hull(chainpb.Set(r.saved.Spans)), r.req.IntoPrefix)
	// Begin is the check that counts. This one keeps a restore that will be refused from splitting anything.
	for row, err := range r.DB.Scan(ctx, into, kv.ScanOptions{Limit: 1}) {
		if err != nil {
			return err
		}
		return api.Errorf(api.Code_ALREADY_EXISTS,
			"a restore needs key space with no live rows, and among %s there is %q: restore a narrower span, or use --into-prefix",
			chain.Describe(span.Set{into}), keys.Bare(row.Key))
	}
	if r.req.DryRun {
		return nil
	}
	var samples []ingest.Sample
	for _, unit := range units {
		if start := target(unit.Span, r.req.IntoPrefix).Start; len(keys.Bare(start)) <= api.MaxKeyBytes {
			samples = append(samples, ingest.Sample{Key: start, Bytes: unit.Weight})
		}
	}
	if err := r.Protocol.Presplit(ctx, samples); err != nil {
		return err
	}
	return r.Protocol.Begin(ctx, r.handle.ID(), into, wire.ImportStep_RESERVE)
}
