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
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const expiryKind = "expiry"

// StartExpiry implements api.BackupsServer.
func (s *Service) StartExpiry(ctx context.Context, req *api.StartExpiryRequest) (*api.Job, error) {
	if req.Apply {
		return s.cfg.submit(ctx, expiryKind, "of ", req)
	}
	return s.cfg.submit(ctx, expiryKind, "preview of ", req)
}

// expirer is the job.Runner for expiries.
type expirer struct{ Config }

func (e expirer) Run(ctx context.Context, h *job.Handle) ([]byte, error) {
	var req api.StartExpiryRequest
	if err := req.UnmarshalVT(h.Spec()); err != nil {
		return nil, err
	}
	return e.run(ctx, h, &req)
}

// Storage implements job.StorageUser.
func (expirer) Storage(h *job.Handle) (*wire.TryStorageRequest, error) {
	var req api.StartExpiryRequest
	err := req.UnmarshalVT(h.Spec())
	return &wire.TryStorageRequest{Url: req.Url, Write: req.Apply}, err
}

func (e expirer) run(ctx context.Context, h *job.Handle, req *api.StartExpiryRequest) ([]byte, error) {
	if h.Inherited() {
		if doubted, err := e.Protocol.RanIntoLoss(ctx, h.ID()); err != nil {
			return nil, err
		} else if doubted {
			return nil, api.Errorf(api.Code_ABORTED, "job %d may have been cancelled in lost history, as after a recovery: run it again if it is wanted", h.ID())
		}
	}
	m, err := e.openMerger(ctx, h, req.Url)
	if err != nil {
		return nil, err
	}
	if !req.ClusterGone {
		if err := m.checkOwner(ctx); err != nil {
			return nil, err
		}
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
	// The record is written after the link, and so is read before it.
	published, err := readProtection(ctx, e.DB, m.location)
	if err != nil {
		return nil, err
	}
	signer, err := e.signer(ctx)
	if err != nil {
		return nil, err
	}
	x, err := archive.Expiry{
		Before: req.Before, BaseBefore: req.BaseBefore, Now: e.steady(began, archive.PinFor), Apply: req.Apply, Signer: signer,
		Known: tipsOf(published), Held: m.held, Settled: m.settledAt(ctx, began),
		GivingUp: func(c chain.Chain) error { return m.noteGivenUp(ctx, c) },
		Keyless:  func(c chain.Catalog) ([]uint32, error) { return e.keylessChains(ctx, c) },
		ReadBack: m.readBack(ctx, "deleting"),
		Rebase: func(c *chain.Chain, link uint32, check func(*chainpb.Manifest) error) error {
			return m.rebase(ctx, c, link, check)
		},
	}.Run(ctx, m.store)
	if err != nil {
		return nil, err
	}
	result := &api.ExpiryResult{
		Chains: x.Chains, InUse: x.InUse, Locked: x.Locked, Windows: x.Kept.Restorable(nil),
		Objects: x.Objects, Bytes: x.Bytes, HiddenObjects: x.HiddenObjects, HiddenBytes: x.HiddenBytes, LockedObjects: x.LockedObjects,
	}
	if x.Base.Manifest != nil {
		result.Base = x.Base.Public(m.location.Key)
	}
	return result.MarshalVT()
}

func (m *merger) checkOwner(ctx context.Context) error {
	owner, err := archive.Owner(ctx, m.store)
	if err == nil && owner != m.Cluster {
		return api.Errorf(api.Code_REFUSED, "this URL holds the backups of cluster %s, and this is cluster %s: "+
			"expire it from there or, if that cluster is gone for good, pass --cluster-gone", owner, m.Cluster)
	}
	return err
}

// Undo brings no time back, and says so if any may be gone. The next expiry does the rest.
func (e expirer) Undo(ctx context.Context, h *job.Handle) error {
	var req api.StartExpiryRequest
	if req.UnmarshalVT(h.Spec()) == nil {
		e.undoMerger(ctx, h, req.Url)
	}
	var saved wire.CompactCheckpoint
	if saved.UnmarshalVT(h.Checkpoint()) == nil && (saved.TookEffect || len(saved.Staged)+len(saved.Published) > 0) {
		return job.Partial(h.Failure().Message + "; the expiry had begun to give up old times: `waybill backup windows` shows what is left, and another expiry does the rest")
	}
	return nil
}

// CheckUnit implements wire.BackupWorkerServer.
func (s *Service) CheckUnit(ctx context.Context, req *wire.CompactUnitRequest) (*wire.ExportSpansResponse, error) {
	return s.asMerge(ctx, req, func(from pack.Source, _ blob.Store) (*wire.ExportSpansResponse, error) {
		return &wire.ExportSpansResponse{}, archive.ReadAll(ctx, from, req.Plan)
	})
}

// readBack has the nodes do the reading, and then reports a phase.
func (m *merger) readBack(ctx context.Context, then string) archive.ReadBack {
	return func(c chain.Chain, links ...chain.Link) error {
		_, err := m.spread(ctx, &chainpb.Merged{}, c.Versions(links...), wire.BackupWorkerClient.CheckUnit, m.reporter(fmt.Sprintf("reading chain %d back", c.Number)))
		m.handle.Report(then, 0, 0, "")
		return err
	}
}

func (m *merger) noteGivenUp(ctx context.Context, c chain.Chain) error {
	return m.save(ctx, func(saved *wire.CompactCheckpoint) {
		if saved.TookEffect = true; len(c.Links) > 0 {
			saved.GivenUp[c.Number] = c.Links[0].Job
		}
	})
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
	signer, err := m.signerFor(ctx, *target)
	if err != nil {
		return err
	}
	base, plan := target.DraftBase(link)
	place := chain.ID{Chain: target.Number, Link: link}
	err = m.pinned(ctx, target, func() error {
		if err := m.checkPlace(ctx, place); err != nil {
			return err
		}
		merged := &chainpb.Merged{}
		if err := m.write(ctx, merged, plan, wire.BackupWorkerClient.CompactUnit, m.reporter(fmt.Sprintf("merging the links up to %d", link))); err != nil {
			return err
		}
		base.Job, base.Root, base.Bytes, base.Writers = merged.Job, merged.Root, merged.Bytes, merged.Writers
		if err := check(base); err != nil {
			return err
		}
		if err := m.checkPlace(ctx, place); err != nil {
			return err
		}
		signer.Sign(base)
		_, err := m.publish(ctx, place.BaseName(), base)
		return err
	})
	if err == nil || api.HasCode(err, api.Code_ALREADY_EXISTS) {
		m.tidyUp(ctx)
	}
	return err
}

// checkPlace fails with ALREADY_EXISTS if a link has been joined. A base there would send readers back to the later
// links of the run, which may be on their way out (B12).
func (m *merger) checkPlace(ctx context.Context, place chain.ID) error {
	catalog, err := archive.LoadFrom(ctx, m.store, place.Chain)
	if err == nil && !slices.ContainsFunc(catalog.Links(), func(l chain.Link) bool { return l.ID() == place }) {
		return api.Errorf(api.Code_ALREADY_EXISTS, "another job has just replaced %v", place)
	}
	return err
}
