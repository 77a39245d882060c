package backup

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/pack"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const expiryKind = "expiry"

// StartExpiry implements api.BackupsServer.
func (s *Service) StartExpiry(ctx context.Context, req *api.StartExpiryRequest) (*api.Job, error) {
	if req.Apply {
		return s.submit(ctx, expiryKind, "of ", req)
	}
	return s.submit(ctx, expiryKind, "preview of ", req)
}

// expirer is the job.Runner for expiries.
type expirer struct{ Config }

func (e expirer) Run(ctx context.Context, h *job.Handle) ([]byte, error) {
	var req api.StartExpiryRequest
	if err := req.UnmarshalVT(h.Spec()); err != nil {
		return nil, err
	}
	location, err := blob.ParseURL(req.Url)
	if err != nil {
		return nil, err
	}
	m, err := e.openMerger(ctx, h, req.Url)
	if err != nil {
		return nil, err
	}
	if err := m.settle(ctx); err != nil {
		return nil, err
	}
	if m.saved.Chain != 0 {
		m.tidyUp(ctx) // An earlier owner's pin would keep what its base has replaced.
	}
	h.Report("deleting", 0, 0, "")
	// Only a job that had finished before the chains are read has surely left all its manifests in them.
	began, err := systable.Now(ctx, e.DB)
	if err != nil {
		return nil, err
	}
	x, err := archive.Expiry{
		Before: req.Before, BaseBefore: req.BaseBefore, Now: began, Apply: req.Apply, Settled: e.settledAt(ctx, began),
		Check: func(c chain.Chain) error { return m.readBack(ctx, c) },
		Rebase: func(c *chain.Chain, link uint32, check func(*chainpb.Manifest) error) error {
			return m.rebase(ctx, c, link, check)
		},
	}.Run(ctx, m.store)
	if err != nil {
		return nil, err
	}
	result := &api.ExpiryResult{Chains: x.Chains, InUse: x.InUse, Objects: x.Objects, Bytes: x.Bytes, Windows: x.Kept.Windows(nil)}
	if x.Base.Manifest != nil {
		result.Base = x.Base.Public(location.Key)
	}
	return result.MarshalVT()
}

// Undo brings nothing back: what was deleted was unneeded, and the next expiry finds the rest.
func (e expirer) Undo(ctx context.Context, h *job.Handle) error {
	var req api.StartExpiryRequest
	if req.UnmarshalVT(h.Spec()) == nil {
		e.undoMerger(ctx, h, req.Url)
	}
	return nil
}

// CheckUnit implements wire.BackupWorkerServer.
func (s *Service) CheckUnit(ctx context.Context, req *wire.CompactUnitRequest) (*wire.ExportSpansResponse, error) {
	return s.asMerge(ctx, req, func(from pack.Source, _ blob.Store) (*wire.ExportSpansResponse, error) {
		return &wire.ExportSpansResponse{}, archive.ReadAll(ctx, from, req.Plan)
	})
}

// readBack has the nodes read all of a chain's links.
func (m *merger) readBack(ctx context.Context, c chain.Chain) error {
	_, err := m.spread(ctx, &chainpb.Merged{}, c.Versions(c.Links...), wire.BackupWorkerClient.CheckUnit, m.reporter(fmt.Sprintf("reading chain %d back", c.Number)))
	m.handle.Report("deleting", 0, 0, "")
	return err
}

func (m *merger) reporter(phase string) func(of int) {
	var done atomic.Uint64
	m.handle.Report(phase, 0, 0, "")
	return func(of int) { m.handle.Report(phase, done.Add(1), uint64(of), "parts") }
}

// rebase publishes a base, which is always a new copy.
func (m *merger) rebase(ctx context.Context, target *chain.Chain, link uint32, check func(*chainpb.Manifest) error) error {
	if m.saved.Chain != 0 && m.saved.Chain != target.Number {
		return nil // All of a job's objects go when its chain expires.
	}
	base, plan := target.DraftBase(link)
	err := m.pinned(ctx, target, func() error {
		merged := &chainpb.Merged{}
		if err := m.write(ctx, merged, plan, wire.BackupWorkerClient.CompactUnit, m.reporter(fmt.Sprintf("merging the links up to %d", link))); err != nil {
			return err
		}
		base.Job, base.Root, base.Bytes, base.Writers = merged.Job, merged.Root, merged.Bytes, merged.Writers
		if err := check(base); err != nil {
			return err
		}
		_, err := m.publish(ctx, chain.ID{Chain: base.Chain, Link: link}.BaseName(), base)
		return err
	})
	if err == nil {
		m.tidyUp(ctx)
	}
	return err
}

func (e expirer) settledAt(ctx context.Context, at hlc.Timestamp) func(uint64, chain.Catalog, []uint32) (bool, error) {
	return func(id uint64, kept chain.Catalog, gone []uint32) (bool, error) {
		if _, published := kept.ByJob(id); published {
			return true, nil
		}
		record, err := job.Record(ctx, e.DB, id)
		if api.HasCode(err, api.Code_NOT_FOUND) {
			return false, nil
		}
		return err == nil && record.Job.Finished <= at && abandoned(record, kept, gone), err
	}
}

// abandoned reports whether no manifest other than those of kept refers, or ever will, to a job's objects.
func abandoned(record *wire.JobRecord, kept chain.Catalog, gone []uint32) bool {
	var saved wire.BackupCheckpoint
	switch j := record.Job; {
	case !j.State.Finished():
		return false
	case j.Kind == compactionKind || j.Kind == expiryKind:
		return len(kept.Damage()) == 0 && allArrived(record.Checkpoint, kept)
	case j.Kind != kind || j.State == api.Job_SUCCEEDED || saved.UnmarshalVT(record.Checkpoint) != nil:
		return false // a manifest that is lost may be put back
	case !saved.Publishing || slices.Contains(gone, saved.Draft.GetChain()):
		return true
	}
	// The manifest may still be on its way, until another has taken its place.
	return kept.Has(chain.ID{Chain: saved.Draft.GetChain(), Link: saved.Draft.GetLink()})
}

// allArrived reports whether every name to which a merger may have sent a manifest is taken.
func allArrived(checkpoint []byte, kept chain.Catalog) bool {
	var saved wire.CompactCheckpoint
	if saved.UnmarshalVT(checkpoint) != nil {
		return false
	}
	for name := range saved.Staged {
		if c := kept.Find(saved.Chain); c != nil && !c.Settles(name) {
			return false
		}
	}
	return true
}
