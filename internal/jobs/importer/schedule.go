package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
	"github.com/tallowmere/waybill/internal/network/auth"
)

const (
	schedulesVersion = 1
	// maxSchedules leaves most of the cluster's unfinished jobs to others.
	maxSchedules = 64
	// Each purge stays among the jobs for a year, and in every chain's list of imports, so they must not come too often.
	minEvery, defaultEvery = time.Minute, 24 * time.Hour
	longest                = 50 * 365 * 24 * time.Hour
	// retryAfter is how soon a purge that failed is followed by another, unless the schedule says sooner.
	retryAfter = 10 * time.Minute
	// lookEvery is how often the whole cluster, whatever its size, reads the schedules.
	lookEvery, lookWithin = 5 * time.Second, 10 * time.Second
)

func schedulesKey() []byte { return keys.System("purge-schedules", nil) }

func decodeSchedules(row *wire.Row, readErr error) (*wire.PurgeSchedules, error) {
	all, err := systable.Decode[wire.PurgeSchedules](row, readErr, schedulesVersion)
	return cmp.Or(all, &wire.PurgeSchedules{Version: schedulesVersion}), err
}

// editSchedule replaces the schedule of some keys with what edit makes of it. Nil stands for none.
func editSchedule(tx *kv.Tx, of *api.ImportSpec_Keys, edit func(*api.PurgeSchedule) *api.PurgeSchedule) error {
	all, err := decodeSchedules(tx.Get(schedulesKey()))
	if err != nil {
		return err
	}
	i := slices.IndexFunc(all.Schedules, func(s *api.PurgeSchedule) bool { return spanOf(s.Keys).Equal(spanOf(of)) })
	if i < 0 {
		i, all.Schedules = len(all.Schedules), append(all.Schedules, nil)
	}
	all.Schedules[i] = edit(all.Schedules[i])
	if all.Schedules[i] == nil {
		all.Schedules = slices.Delete(all.Schedules, i, i+1)
	}
	if len(all.Schedules) > maxSchedules {
		return api.Errorf(api.Code_REFUSED, "the cluster has %d schedules of purges, which is the limit", maxSchedules)
	}
	return systable.Put(tx, schedulesKey(), all)
}

// SetPurgeSchedule implements api.ImportsServer.
func (s *Service) SetPurgeSchedule(ctx context.Context, req *api.SetPurgeScheduleRequest) (*api.SetPurgeScheduleResponse, error) {
	inTurn, of := s.cfg.InTurn(req.NextRevision), req.Schedule.GetKeys()
	if err := checkKeys(of); err != nil {
		return nil, err
	}
	age := time.Duration(req.Schedule.OlderThan)
	every := cmp.Or(time.Duration(req.Schedule.Every), max(min(age, defaultEvery), minEvery))
	if age < 0 || every < minEvery || max(age, every) > longest {
		return nil, api.Errorf(api.Code_INVALID, "a schedule needs a positive age and an interval of at least a minute, both under 50 years, not %v and %v", age, every)
	}
	resp := &api.SetPurgeScheduleResponse{}
	return resp, inTurn(ctx, func(tx *kv.Tx) (changes bool, err error) {
		err = editSchedule(tx, of, func(old *api.PurgeSchedule) *api.PurgeSchedule {
			resp.Existed = old != nil
			changes = old.GetOlderThan() != int64(age) || old != nil && old.Every != int64(every)
			if age == 0 {
				return nil
			}
			return &api.PurgeSchedule{
				Keys: of, OlderThan: int64(age), Every: int64(every), Since: tx.ReadTimestamp(), Last: old.GetLast(), Failure: old.GetFailure(),
				Author: auth.CallerOf(ctx).Name,
			}
		})
		return changes, err
	})
}

// ListPurgeSchedules implements api.ImportsServer.
func (s *Service) ListPurgeSchedules(ctx context.Context, _ *api.ListPurgeSchedulesRequest) (*api.ListPurgeSchedulesResponse, error) {
	all, err := decodeSchedules(s.cfg.DB.Get(ctx, schedulesKey(), 0))
	if err != nil || len(all.Schedules) == 0 {
		return &api.ListPurgeSchedulesResponse{}, err
	}
	trustedFrom, err := s.trustedFrom(ctx)
	if err != nil {
		return nil, err
	}
	for _, schedule := range all.Schedules {
		schedule.Suspended = schedule.Since < trustedFrom
		if schedule.Last == nil {
			continue
		}
		// A job that was decided on may have been refused, as when too many are unfinished.
		schedule.Last, err = s.cfg.Jobs.Get(ctx, schedule.Last.Id)
		if err != nil && !api.HasCode(err, api.Code_NOT_FOUND) {
			return nil, err
		}
		if state := schedule.Last.GetState(); state == api.Job_FAILED || state == api.Job_SUCCEEDED {
			schedule.Failure = schedule.Last.Error
		}
	}
	return &api.ListPurgeSchedulesResponse{Schedules: all.Schedules}, nil
}

// trustedFrom returns the time before which a schedule may no longer be what the operator wants. A change to it may have been lost, or
// have been made in another cluster while that was the primary.
func (s *Service) trustedFrom(ctx context.Context) (hlc.Timestamp, error) {
	lostUntil, err := ingest.LostUntil(ctx, s.cfg.DB.Router(), span.Key(schedulesKey()))
	if err != nil || s.cfg.BecameStandby == nil {
		return lostUntil, err
	}
	became, err := s.cfg.BecameStandby(ctx)
	return max(lostUntil, became), err
}

// ScheduleProblems returns a sentence for each schedule under which rows have stopped expiring.
func (s *Service) ScheduleProblems(ctx context.Context) (problems []string, _ error) {
	list, err := s.ListPurgeSchedules(ctx, nil)
	for _, schedule := range list.GetSchedules() {
		switch of := describeKeys(schedule.Keys); {
		case schedule.Suspended:
			problems = append(problems, fmt.Sprintf("Scheduled purges of %s are suspended, since the cluster has been recovered or has become a standby, and may lack a change to their schedule. "+
				"Run 'waybill purge schedule set' with the age that is wanted now, or 'waybill purge schedule remove'.", of))
		case schedule.Failure != nil:
			problems = append(problems, fmt.Sprintf("Scheduled purges of %s are failing: %s. See 'waybill purge schedule list'.", of, schedule.Failure.Message))
		}
	}
	return problems, err
}

// RunSchedules starts purges as they fall due, until ctx ends. Every node runs it.
func (s *Service) RunSchedules(ctx context.Context, log *slog.Logger) {
	for {
		mean := lookEvery * time.Duration(max(len(s.cfg.DB.Router().Stores()), 1))
		if !pace.Sleep(ctx, mean/2+rand.N(mean)) {
			return
		}
		if err := s.startDue(ctx); err != nil {
			log.Debug("a scheduled purge cannot start yet", "error", err)
		}
	}
}

func (s *Service) startDue(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lookWithin)
	defer cancel()
	list, err := s.ListPurgeSchedules(ctx, nil)
	if err != nil || len(list.Schedules) == 0 || s.cfg.Standby != nil && s.cfg.Standby() {
		return err
	}
	now, err := systable.Now(ctx, s.cfg.DB)
	if err != nil {
		return err
	}
	for _, schedule := range list.Schedules {
		if isDue(schedule, now) {
			err = errors.Join(err, s.start(ctx, schedule, now))
		}
	}
	return err
}

func isDue(s *api.PurgeSchedule, now hlc.Timestamp) bool {
	pause := time.Duration(s.Every)
	switch {
	case s.Suspended || s.Last != nil && !s.Last.State.Finished():
		return false
	case s.Last == nil:
		pause = lookWithin // Its job was refused.
	case s.Last.State == api.Job_FAILED:
		pause = min(pause, retryAfter)
	}
	return s.Started == 0 || now >= hlc.Add(s.Started, pause)
}

// start submits a schedule's next purge, unless another node has done so or the schedule has changed.
func (s *Service) start(ctx context.Context, seen *api.PurgeSchedule, now hlc.Timestamp) error {
	age := time.Duration(seen.OlderThan)
	steady := min(now, s.cfg.DB.Router().SteadyFor(age, seen.Since)) // T4
	if steady <= hlc.Timestamp(age) {
		return nil
	}
	id := api.NewJobID()
	decide := func(tx *kv.Tx) error {
		var won bool
		err := editSchedule(tx, seen.Keys, func(stored *api.PurgeSchedule) *api.PurgeSchedule {
			won = stored != nil && stored.Since == seen.Since && stored.Started == seen.Started
			if won {
				stored.Started, stored.Last, stored.Failure = now, &api.Job{Id: id}, seen.Failure
			}
			return stored
		})
		if err == nil && !won {
			return errTurnTaken
		}
		return err
	}
	spec := &api.ImportSpec{Purge: &api.ImportSpec_Purge{Keys: seen.Keys, Before: hlc.Add(steady, -age)}}
	packed, err := spec.MarshalVT()
	if err == nil {
		_, err = s.cfg.Jobs.Submit(ctx, job.Request{ID: id, Kind: api.KindImport, Description: "scheduled " + describe(spec), Spec: packed, Author: seen.Author, Decide: decide})
	}
	if err != nil && !errors.Is(err, errTurnTaken) {
		return errors.Join(err, s.noteRefusal(ctx, seen.Keys, id, err))
	}
	return err
}

var errTurnTaken = errors.New("the schedule has changed, or another node has started its purge")

// noteRefusal has a schedule show why the purge that it decided on was not submitted, since no job can.
func (s *Service) noteRefusal(ctx context.Context, of *api.ImportSpec_Keys, id uint64, why error) error {
	_, err := s.cfg.DB.Update(ctx, func(tx *kv.Tx) error {
		return editSchedule(tx, of, func(stored *api.PurgeSchedule) *api.PurgeSchedule {
			if stored.GetLast().GetId() == id {
				stored.Failure = api.AsError(why)
			}
			return stored
		})
	})
	return err
}
