package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/panics"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/retry"
	feedcursor "github.com/tallowmere/waybill/internal/client/cursor"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const (
	// maxDrafts is how often a job starts, if other backups take its link's place or history goes meanwhile.
	// It gets one more for each rival.
	maxDrafts = 8
	// tidyWithin bounds what a failed job spends on a blob server that may be the cause of its failure.
	tidyWithin = 5 * time.Second
)

var probeHistoryWent = probe.New("backup_overtaken_by_collection")

// runner is the job.Runner for backups.
type runner struct{ Config }

// run is one owner's work on a backup.
type run struct {
	Config
	handle   *job.Handle
	req      *api.StartBackupRequest
	saved    *wire.BackupCheckpoint
	location blob.Location
	store    blob.Store
	// published is the cluster's record of the URL, or nil, and checked is how far this job has checked the chain.
	published *wire.Protection
	checked   *wire.CheckCursor
	catchUps  int
	// rivals is the most other backups of the URL that have run at once, and racingSince is as in wire.Witness.
	rivals      int
	racingSince hlc.Timestamp
	// recovered is the latest recovery of any range that has witnessed the draft.
	recovered hlc.Timestamp
	// sharedUntil ends the times that another cluster may have given for any of their keys.
	sharedUntil hlc.Timestamp
	// ownFrom is where the cluster's own times begin, if it is a promoted standby.
	ownFrom hlc.Timestamp
	// standby is that of the cluster's policy, or nil.
	standby *wire.StandbyPolicy
	// reached is how far the logs of those ranges had come (F3).
	reached feedcursor.Proof
}

func (r runner) open(ctx context.Context, h *job.Handle) (*run, error) {
	run := &run{Config: r.Config, handle: h, req: &api.StartBackupRequest{}, saved: &wire.BackupCheckpoint{}}
	err := errors.Join(run.req.UnmarshalVT(h.Spec()), run.saved.UnmarshalVT(h.Checkpoint()))
	if err != nil {
		return nil, err
	}
	if run.location, err = blob.ParseURL(run.req.Url); err != nil {
		return nil, err
	}
	run.store, err = r.Blobs(ctx, run.req.Url)
	return run, err
}

func (r runner) Run(ctx context.Context, h *job.Handle) ([]byte, error) {
	run, err := r.open(ctx, h)
	if err != nil {
		return nil, err
	}
	return r.backUp(ctx, run)
}

func (r runner) backUp(ctx context.Context, run *run) ([]byte, error) {
	if err := archive.CanClaim(ctx, run.store, r.Cluster); err != nil {
		return nil, err
	}
	catalog, err := run.load(ctx)
	if err != nil {
		return nil, err
	}
	// An expiry must start even if this backup fails, as on storage that is full.
	if err := run.planUpkeep(ctx, catalog); err != nil {
		return nil, err
	}
	link, err := run.claimAndAddLink(ctx, catalog)
	if api.HasCode(err, api.Code_NOT_COVERED) && run.saved.Draft.GetLink() > 0 {
		err = fmt.Errorf("the cluster no longer has the history since the chain's last link, which it keeps for seven days at most "+
			"and not after `backup release`, so start a new chain with --full: %w", err)
	}
	if err != nil {
		return nil, err
	}
	if err := run.protect(ctx, link); err != nil {
		return nil, err
	}
	if err := run.followSchedule(ctx); err != nil {
		return nil, err
	}
	r.tidy(ctx, run.store, run.handle.ID(), mayShelve(link.Manifest), func() ([]string, error) { return run.inUse(ctx, link.Writers) })
	if err := run.lock(ctx, link); err != nil {
		return nil, err
	}
	result := link.Public(run.location.Key)
	result.Without = run.without()
	if opensAtPromotion(link.Manifest) {
		if result, err = run.bringUpToDate(ctx, result); err != nil {
			return nil, err
		}
	}
	return result.MarshalVT()
}

// claimAndAddLink tests the server beside the exports, since only the manifest depends on that.
func (r *run) claimAndAddLink(ctx context.Context, catalog chain.Part) (link chain.Link, err error) {
	group, ctx := panics.WithContext(ctx)
	claimed := make(chan struct{})
	group.Go(func() error {
		err := archive.Claim(ctx, r.store, r.Cluster)
		if err == nil {
			close(claimed)
		}
		return err
	})
	group.Go(func() (err error) {
		link, err = r.addLink(ctx, catalog, claimed)
		for drafts := 1; drafts < maxDrafts+r.rivals && r.startsOver(err); drafts++ {
			if catalog, err = r.load(ctx); err != nil {
				return err
			}
			link, err = r.addLink(ctx, catalog, claimed)
		}
		return err
	})
	err = group.Wait()
	return link, err
}

// startsOver reports whether a new draft may cure err, and if so gives up the old one.
func (r *run) startsOver(err error) bool {
	switch {
	case r.saved.Draft == nil:
		return false
	case api.HasCode(err, api.Code_ALREADY_EXISTS):
	case r.req.Chain != 0:
		return false
	case errors.Is(err, errDiverged):
		r.renew(reasonDiverged)
	case api.HasCode(err, api.Code_NOT_COVERED) && r.saved.Draft.Link == 0:
		probeHistoryWent.Hit() // a collection that began before the hold was saved
	// A full link that arrived after its job had failed has no hold, and the chain before may have gone on.
	case api.HasCode(err, api.Code_NOT_COVERED) && (r.scheduled() || r.published != nil && r.published.Chain < r.saved.Draft.Chain):
		r.renew(reasonGap)
	default:
		return false
	}
	r.saved.Draft.End = 0
	return true
}

func (r *run) load(ctx context.Context) (catalog chain.Part, err error) {
	r.handle.Report("reading the chain", 0, 0, "")
	if err := r.noteRivals(ctx); err != nil {
		return nil, err
	}
	if r.published, err = readProtection(ctx, r.DB, r.location); err != nil {
		return nil, err
	}
	if r.ownFrom, err = OwnFrom(ctx, r.DB, func(ctx context.Context) (*wire.Policy, error) {
		p, err := r.ReadPolicy(ctx)
		r.standby = p.GetStandby()
		return p, err
	}); err != nil {
		return nil, err
	}
	// The chain before the newest may end later. Older ones have no say unless there is damage, and a URL may hold
	// years of them.
	oldest := cmp.Or(r.req.Chain, max(r.published.GetChain(), 1)-1)
	if r.saved.Draft != nil {
		oldest = min(oldest, r.saved.Draft.Chain) // This job's manifest, or a rival's, may have taken its place there.
	}
	if r.ownFrom != 0 && r.req.Full {
		oldest = 0 // A chain that crosses the promotion may lie further back.
	}
	for _, first := range []uint32{oldest, 0} {
		if catalog, err = archive.LoadFrom(ctx, r.store, first); err != nil {
			return nil, err
		}
		r.condemnIncomplete(ctx, catalog)
		if catalog = expect(catalog, r.published); first == 0 || len(catalog) > 0 && len(catalog.Damage()) == 0 {
			break
		}
	}
	return catalog, r.checkNotLeft(catalog)
}

// addLink fails with ALREADY_EXISTS if another backup extends the chain first.
func (r *run) addLink(ctx context.Context, catalog chain.Part, claimed <-chan struct{}) (chain.Link, error) {
	if link, ok := catalog.ByJob(r.handle.ID()); ok {
		return link, archive.WriteHead(ctx, r.store, link)
	}
	now, err := systable.Now(ctx, r.DB)
	if err != nil {
		return chain.Link{}, err
	}
	if err := r.draft(ctx, catalog, now); err != nil {
		return chain.Link{}, err
	}
	stopRenewing, err := archive.Pin(ctx, r.store, r.handle.ID(), chain.ID{Chain: r.saved.Draft.Chain, Link: r.saved.Draft.Link}, now)
	defer stopRenewing()
	if err != nil {
		return chain.Link{}, err
	}
	// A place for which a manifest may be on its way has been pinned ever since it passed.
	if !r.saved.Publishing {
		if err := r.checkHeirs(ctx, catalog); err != nil {
			return chain.Link{}, err
		}
	}
	manifest, err := r.write(ctx, catalog)
	if api.HasCode(err, api.Code_NOT_COVERED) {
		err = cmp.Or(r.overtaken(ctx, catalog), err)
	}
	if err != nil {
		return chain.Link{}, err
	}
	select {
	case <-claimed:
	case <-ctx.Done():
		return chain.Link{}, ctx.Err()
	}
	if err := archive.See(ctx, r.store, manifest); err != nil {
		return chain.Link{}, err
	}
	signer, err := r.signer(ctx)
	if err != nil {
		return chain.Link{}, err
	}
	if signer.Lacks(manifest) {
		return chain.Link{}, errLostKey(manifest.Chain)
	}
	signer.Sign(manifest)
	r.saved.Publishing = true
	if err := r.save(ctx); err != nil {
		return chain.Link{}, err
	}
	return archive.Publish(ctx, r.store, manifest)
}

func (r *run) save(ctx context.Context) error {
	encoded, err := r.saved.MarshalVT()
	if err != nil {
		return err
	}
	return r.handle.Save(ctx, encoded)
}

// Undo removes the job's objects, unless a manifest does or may yet refer to them.
func (r runner) Undo(lasting context.Context, h *job.Handle) error {
	ctx, cancel := context.WithTimeout(lasting, tidyWithin)
	defer cancel()
	run, err := r.open(ctx, h)
	if err != nil {
		r.Logger.Warn("cannot look for a failed backup's objects", "job", strconv.FormatUint(h.ID(), 10), "error", err)
		return nil
	}
	if run.saved.Draft == nil {
		return nil
	}
	// Disks that are put back may bring back a checkpoint from before the job published its link. Waiting for a
	// server that is down would gain nothing: a link that appears after its job has failed is as good as any other.
	catalog, err := archive.Load(ctx, run.store)
	switch _, published := catalog.ByJob(h.ID()); {
	case published:
		return job.ErrTookEffect
	case run.saved.Publishing:
		archive.Unpin(ctx, run.store, h.ID())
		if err := protectInCase(lasting, r.DB, run.location, run.saved.Draft); err != nil {
			return err
		}
		// The manifest may be on its way until another has its place, unless the server refused the only owner that sent it.
		place := chain.ID{Chain: run.saved.Draft.Chain, Link: run.saved.Draft.Link}
		refused := !h.Inherited() && h.Failure().Code != api.Code_UNAVAILABLE && h.Failure().Code != api.Code_ABORTED
		if err == nil && (refused || catalog.Has(place)) {
			return nil
		}
		return job.Partial(fmt.Sprintf("%s; `waybill backup list` shows whether %v exists", h.Failure().Message, place))
	default:
		r.tidy(ctx, run.store, h.ID(), mayShelve(run.saved.Draft), func() ([]string, error) { return run.inUse(ctx, nil) })
		return nil
	}
}

// tidy deletes a job's pin and objects, except those of some writers. What it cannot delete costs only space.
func (c Config) tidy(ctx context.Context, store blob.Store, id uint64, shelved bool, writers func() ([]string, error)) {
	ctx = retry.Optional(ctx)
	archive.Unpin(ctx, store, id)
	folders := []string{chain.DataPrefix(id)}
	if shelved {
		folders = append(folders, chain.ShelvedPrefixes(id)...)
	}
	if err := archive.Sweep(ctx, store, folders, writers); err != nil {
		c.Logger.Warn("unused backup objects remain until `waybill backup expire`", "job", strconv.FormatUint(id, 10), "error", err)
	}
}

// inUse adds to some writers all others of the job's that a manifest may refer to. A first owner knows all that the job has
// published. Any other may have a checkpoint that came back with old disks, from before a link that is now joined or out of sight.
func (r *run) inUse(ctx context.Context, known []string) ([]string, error) {
	if !r.handle.Inherited() {
		return known, nil
	}
	published, err := readProtection(ctx, r.DB, r.location)
	if err != nil {
		return nil, err
	}
	catalog, err := archive.LoadAll(ctx, r.store)
	if err != nil {
		return nil, err
	}
	writers, err := archive.InUse(catalog.Expect(tipsOf(published)...))
	return append(writers, known...), err
}
