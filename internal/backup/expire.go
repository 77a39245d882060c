package backup

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/archive"
	"github.com/tallowmere/waybill/internal/chain"
	"github.com/tallowmere/waybill/internal/hlc"
	"github.com/tallowmere/waybill/internal/job"
	"github.com/tallowmere/waybill/internal/systable"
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
	store, err := e.Blobs(ctx, req.Url)
	if err != nil {
		return nil, err
	}
	h.Report("expiring", 0, 0, "")
	// Only a job that had finished before the chains are read has surely left all its manifests in them.
	began, err := systable.Now(ctx, e.DB)
	if err != nil {
		return nil, err
	}
	result, err := archive.Expiry{Before: req.Before, Now: began, Apply: req.Apply, Settled: e.settledAt(ctx, began)}.Run(ctx, store)
	if err != nil {
		return nil, err
	}
	return result.MarshalVT()
}

// Undo has nothing to do: what was deleted was unneeded, and the next expiry finds the rest.
func (expirer) Undo(context.Context, *job.Handle) error { return nil }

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
	case j.Kind == compactionKind:
		return len(kept.Damage()) == 0
	case j.Kind != kind || j.State == api.Job_SUCCEEDED || saved.UnmarshalVT(record.Checkpoint) != nil:
		return false // a manifest that is lost may be put back
	case !saved.Publishing || slices.Contains(gone, saved.Draft.GetChain()):
		return true
	}
	// The manifest may still be on its way, until another has taken its place.
	return kept.Has(chain.ID{Chain: saved.Draft.GetChain(), Link: saved.Draft.GetLink()})
}
