package backup

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/archive"
	"github.com/tallowmere/waybill/internal/blob"
	"github.com/tallowmere/waybill/internal/chain"
	"github.com/tallowmere/waybill/internal/job"
)

const (
	// maxRaces is how often a job starts over because another backup took its link's place.
	maxRaces = 8
	// tidyWithin bounds what a failed job spends on a blob server that may be the cause of its failure.
	tidyWithin = 5 * time.Second
	// publishing is the job's only checkpoint. Without it, no owner has tried to write a manifest.
	publishing = "publishing"
)

// runner is the job.Runner for backups. A new owner starts over, unless it finds the job's link published.
type runner struct{ Config }

func (r runner) open(ctx context.Context, h *job.Handle) (*api.StartBackupRequest, blob.Store, error) {
	req := &api.StartBackupRequest{}
	if err := req.UnmarshalVT(h.Spec()); err != nil {
		return nil, nil, err
	}
	store, err := r.Blobs(ctx, req.Url)
	return req, store, err
}

func (r runner) Run(ctx context.Context, h *job.Handle) ([]byte, error) {
	req, store, err := r.open(ctx, h)
	if err != nil {
		return nil, err
	}
	location, err := blob.ParseURL(req.Url)
	if err != nil {
		return nil, err
	}
	if err := archive.Claim(ctx, store, r.Cluster); err != nil {
		return nil, err
	}
	link, err := r.addLink(ctx, h, req, store)
	for races := 1; api.HasCode(err, api.Code_ALREADY_EXISTS) && races < maxRaces; races++ {
		link, err = r.addLink(ctx, h, req, store)
	}
	if err != nil {
		return nil, err
	}
	if err := protect(ctx, r.DB, location.String(), link.Manifest); err != nil {
		return nil, err
	}
	return link.Public(location.Key).MarshalVT()
}

// addLink fails with ALREADY_EXISTS if another backup extends the chain first.
func (r runner) addLink(ctx context.Context, h *job.Handle, req *api.StartBackupRequest, store blob.Store) (chain.Link, error) {
	h.Report("reading the chain", 0, 0, "")
	catalog, err := archive.Load(ctx, store)
	if err != nil {
		return chain.Link{}, err
	}
	if link, ok := catalog.ByJob(h.ID()); ok {
		return link, archive.Mark(ctx, store, link)
	}
	want, err := chain.Wanted(req.Span)
	if err != nil {
		return chain.Link{}, err
	}
	draft, err := catalog.Draft(r.Cluster, want, req.Full)
	if err != nil {
		return chain.Link{}, err
	}
	draft.Job = h.ID()
	a := &attempt{Config: r.Config, handle: h, url: req.Url, store: store, prefix: uniqueName(chain.DataPrefix(h.ID())), link: draft}
	if err := a.write(ctx); err != nil {
		return chain.Link{}, err
	}
	if err := h.Save(ctx, []byte(publishing)); err != nil {
		return chain.Link{}, err
	}
	link, err := archive.Publish(ctx, store, draft)
	switch {
	case api.HasCode(err, api.Code_ALREADY_EXISTS):
		r.tidy(ctx, store, a.prefix)
	case api.HasCode(err, api.Code_UNAVAILABLE):
		err = api.Errorf(api.Code_OUTCOME_UNKNOWN, "%v: `waybill backup list` shows whether %v exists", err, link.ID())
	}
	return link, err
}

// Undo removes the job's objects, unless a manifest does or may yet refer to them.
func (r runner) Undo(ctx context.Context, h *job.Handle) error {
	ctx, cancel := context.WithTimeout(ctx, tidyWithin)
	defer cancel()
	_, store, err := r.open(ctx, h)
	switch {
	case err != nil:
		r.Logger.Warn("cannot look for a failed backup's objects", "job", h.ID(), "error", err)
	case h.Checkpoint() == nil:
		r.tidy(ctx, store, chain.DataPrefix(h.ID()))
	case published(ctx, store, h.ID()):
		return job.ErrTookEffect
	}
	return nil
}

// published reports whether the job's link is known to be there. Waiting for a server that is down would
// gain nothing: a link that appears after its job has failed is as good as any other.
func published(ctx context.Context, store blob.Store, id uint64) bool {
	catalog, err := archive.Load(ctx, store)
	_, found := catalog.ByJob(id)
	return err == nil && found
}

// tidy deletes objects that no manifest refers to. What it cannot delete costs only space.
func (r runner) tidy(ctx context.Context, store blob.Store, prefix string) {
	for object, err := range store.List(ctx, prefix) {
		if err == nil {
			err = store.Delete(ctx, object.Name)
		}
		if err != nil {
			r.Logger.Warn("unused backup objects remain", "prefix", prefix, "error", err)
			return
		}
	}
}
