package backup

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// This file has what backups do for a rejoin: those of the cluster that rejoins end, and those of the promoted one let it (S14).

// Leave ends the schedules, backups and holds of a cluster that has rejoined as a standby. Its links stay where they are.
func (s *Service) Leave(ctx context.Context) error {
	// The caller may have been replaced, and the standby promoted.
	if p, err := s.cfg.ReadPolicy(ctx); err != nil || p.GetStandby().GetEnded() {
		return err
	}
	schedules, _, err := s.schedules(ctx)
	if err != nil {
		return err
	}
	for _, row := range schedules {
		if _, err := s.RemoveSchedule(ctx, &api.RemoveScheduleRequest{Url: row.Schedule.Url}); err != nil {
			return err
		}
	}
	// One that publishes its link late would hold history again.
	for {
		left, err := s.cfg.Jobs.CancelAll(ctx, kind)
		if err != nil {
			return err
		} else if len(left) == 0 {
			break
		}
		if err := pace.Wait(ctx, catchUpEvery); err != nil {
			return err
		}
	}
	held, err := Protections(ctx, s.cfg.DB)
	for _, p := range held {
		if err == nil && p.Url != "" {
			_, err = s.ReleaseBackup(ctx, &api.ReleaseBackupRequest{Url: p.Url, NoStandby: true})
		}
	}
	return err
}

// checkNotLeft keeps a cluster from a URL that it has left. The links there may have writes that it gave up, and a fence there
// would pass for that of a later promotion.
func (r *run) checkNotLeft(catalog chain.Part) error {
	left := func(l chain.Link) bool { return l.Cluster == r.Cluster && l.End < r.standby.Created }
	if r.standby.GetRejoin() != nil && slices.ContainsFunc(catalog.Links(), left) {
		return api.Errorf(api.Code_REFUSED, "this backup has the cluster's history from before it rejoined as a standby: back up to a new URL")
	}
	return nil
}

// origin returns nil unless the cluster's old primary may rejoin it.
func (r *run) origin(ctx context.Context) (*chainpb.Origin, error) {
	place := r.standby.GetPlace()
	if r.standby.GetPromoted() == 0 || r.standby.Obeyed.GetMode() == api.PromoteStandbyRequest_DRILL || place.GetPrimaryUrl() == "" ||
		len(chainpb.Set(place.Scope).Gaps(keys.BackedUp)) > 0 {
		return nil, nil
	}
	// An earlier node that came to run the job would stop at a link that opens at the promotion.
	if has, err := r.Has(ctx, protocol.Fences); !has {
		return nil, err
	}
	return &chainpb.Origin{AsOf: r.standby.Promoted, Cluster: place.Cluster, Url: place.PrimaryUrl, Link: place.Reached.Hash, End: place.Reached.End}, nil
}

// opensAtPromotion reports whether a URL's first link has only the state that the cluster took over. The old primary has that, so it
// need not read the link, and finds all later writes in incrementals.
func opensAtPromotion(link *chainpb.Manifest) bool {
	return link.GetOrigin() != nil && link.Chain == 1 && link.Link == 0 && link.Start == link.GetOwnFrom() && len(chainpb.Set(link.Scope).Gaps(keys.BackedUp)) == 0
}

// bringUpToDate follows such a link with another job's, and returns that as if it had the contents of both.
func (r *run) bringUpToDate(ctx context.Context, full *api.BackupLink) (*api.BackupLink, error) {
	r.handle.Report("backing up the writes since the promotion", 0, 0, "")
	next, err := r.backUpFirst(ctx, maxCatchUps+1)
	if err != nil {
		return nil, err
	} else if next.Error != nil {
		return nil, job.Partial("the full backup has only the state at the promotion, so run the backup again: " + next.Error.Message)
	}
	link := &api.BackupLink{}
	err = link.UnmarshalVT(next.Result)
	link.Start, link.Introduced, link.Bytes = full.Start, full.Introduced, full.Bytes+link.Bytes
	return link, err
}

// backUpFirst waits for the end of a backup that catches up. Every owner of this job submits the same one under each number.
func (r *run) backUpFirst(ctx context.Context, number int) (*api.Job, error) {
	req := &api.StartBackupRequest{Job: r.handle.ID() + uint64(number), Url: r.req.Url, FullEvery: never}
	other, err := r.submit(ctx, kind, "to ", req)
	for err == nil && !other.State.Finished() {
		var record *wire.JobRecord
		if err = pace.Wait(ctx, catchUpEvery); err == nil {
			record, err = job.Record(ctx, r.DB, req.Job)
		}
		other = record.GetJob()
	}
	return other, err
}
