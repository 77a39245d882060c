package restore

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/jobs/fence"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// This file has how a cluster with rows becomes a standby (S15). Its caller has the writes stopped, saves those after the shared time,
// and starts the job. Until that has claimed the cluster nothing is lost, and afterwards there is no way back.

// PrepareRejoin implements api.StandbyServer.
func (s *Service) PrepareRejoin(ctx context.Context, req *api.PrepareRejoinRequest) (*api.PrepareRejoinResponse, error) {
	if has, err := s.cfg.Has(ctx, protocol.Fences); err != nil {
		return nil, err
	} else if !has {
		return nil, api.Errorf(api.Code_REFUSED, "this cluster cannot rejoin until its upgrade is finished: run 'waybill upgrade finish'")
	}
	p, err := s.cfg.ReadPolicy(ctx)
	switch {
	case err != nil:
		return nil, err
	case Following(p) && p.Standby.Rejoin != nil && backup.SamePlace(p.Standby.Url, req.Url):
		return &api.PrepareRejoinResponse{Rejoin: p.Standby.Rejoin, Job: p.Standby.Job}, nil
	case Following(p):
		return nil, errClaimed(p)
	}
	place, err := s.cfg.findShared(ctx, req.Url, p)
	if err != nil || !req.Stop {
		return &api.PrepareRejoinResponse{Rejoin: &api.Rejoin{Shared: place.GetApplied()}}, err
	}
	rejoin, err := fence.StopForRejoin(ctx, s.cfg.DB, s.cfg.EditPolicy, place.Applied)
	if err != nil {
		return nil, err
	}
	// One that has committed is waited for, since its steps would find its rows given up. What needs a write must end by the rejoin instead.
	left, err := s.cfg.Jobs.CancelAll(ctx, api.KindImport, kind)
	left = slices.DeleteFunc(left, func(j *api.Job) bool { return j.GetProgress().GetPhase() == phaseAwaitsWrites })
	return &api.PrepareRejoinResponse{Rejoin: rejoin, Ready: len(left) == 0}, err
}

// beginRejoin is begin for a cluster that has rows. It proves the shared time again, now that the ranges have stored the stop.
func (s *standby) beginRejoin(ctx context.Context) error {
	p, err := s.ReadPolicy(ctx)
	if err != nil {
		return err
	}
	place := p.GetStandby().GetPlace()
	if p.GetStandby().GetJob() != s.handle.ID() {
		if place, err = s.claimToRejoin(ctx, p); err != nil {
			return err
		}
	}
	s.saved.Standby = place.CloneVT()
	return s.checkpoint(ctx)
}

func (s *standby) claimToRejoin(ctx context.Context, p *wire.Policy) (*wire.StandbyCheckpoint, error) {
	if Following(p) {
		return nil, errClaimed(p)
	}
	place, err := s.findShared(ctx, s.req.Url, p)
	if err != nil {
		return nil, err
	}
	place.GivingUp = s.rejoin
	return place, s.EditPolicy(ctx, func(p *wire.Policy) error {
		switch {
		case p.GetStandby().GetJob() == s.handle.ID():
			return nil
		case Following(p):
			return errClaimed(p)
		case place.Applied != s.rejoin.Shared || !fence.StillStopped(p, s.rejoin):
			return api.Errorf(api.Code_REFUSED, "the cluster may have taken writes since those that it gives up were saved: order the rejoin again")
		}
		p.Standby = &wire.StandbyPolicy{Job: s.handle.ID(), Created: s.handle.Created(), Url: s.req.Url, Rejoin: s.rejoin, Place: place}
		return nil
	})
}

// undoRejoin leaves the writes stopped, since only the operator knows whether another cluster takes them.
func (s *standby) undoRejoin(ctx context.Context) error {
	return s.EditPolicy(ctx, func(p *wire.Policy) error {
		if p.GetStandby().GetJob() == s.handle.ID() {
			return job.ErrTookEffect
		}
		if !Following(p) {
			fence.Outdate(p, s.rejoin) // A claim may still be on its way.
		}
		return nil
	})
}

// giveUp removes all that the cluster has after the shared time. Each step is safe to repeat.
func (s *standby) giveUp(ctx context.Context) error {
	s.handle.Report("giving up the cluster's own writes", 0, 0, "")
	at := s.saved.Standby
	given := at.GivingUp
	for _, step := range []func() error{
		func() error { return s.Indexes.Suspend(ctx, s.handle.ID(), given.Shared) },
		func() error {
			return s.tell(ctx, keys.BackedUp, &wire.ImportStep{Step: wire.ImportStep_GIVE_UP, Timestamp: given.Shared, Stopped: given.Stopped})
		},
		func() error { return s.Indexes.Resume(ctx, s.handle.ID(), given.Shared) },
		func() error { return s.Protocol.GiveUp(ctx, given.Shared, given.Until) },
		func() error { return s.tell(ctx, keys.BackedUp, &wire.ImportStep{Step: wire.ImportStep_REJOIN}) },
		func() error { return s.endReplacedOutcomes(ctx, given.Shared) },
		func() error { return s.LeaveBackups(ctx) },
		func() error {
			return s.EditPolicy(ctx, func(p *wire.Policy) error {
				if Following(p) && p.Standby.Job == s.handle.ID() {
					fence.EndAtRejoin(p, s.DB.Router().Time())
				}
				return nil
			})
		},
	} {
		if err := step(); err != nil {
			return err
		}
	}
	s.announceRejoin(ctx)
	at.GivingUp, at.Problem = nil, nil
	return s.checkpoint(ctx)
}

// noteSource records what a link says of the primary, for a standby that follows a URL.
func noteSource(at *wire.StandbyCheckpoint, link chain.Link, url string) {
	if at.Cluster == "" {
		at.Cluster, at.Key = link.Cluster, link.Key
	}
	if link.FenceUrl != "" {
		at.HeedsFences, at.PrimaryUrl = true, link.FenceUrl
	}
	at.SharesUrl = at.SharesUrl || backup.SamePlace(link.FenceUrl, url)
}
