package backup

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

const (
	scheduleTable   = "schedule"
	scheduleVersion = 1
	minEvery        = time.Second
	maxEvery        = 365 * 24 * time.Hour
	// retryAfter is how soon a failed backup is followed by another, unless the schedule says sooner.
	retryAfter = time.Minute
	// lookEvery is how often the whole cluster, whatever its size, reads the schedules.
	lookEvery  = 500 * time.Millisecond
	lookWithin = 10 * time.Second
	// claimWithin bounds the early check of a new schedule's URL.
	claimWithin = 2 * time.Second
)

// SetSchedule implements api.BackupsServer.
func (s *Service) SetSchedule(ctx context.Context, req *api.BackupSchedule) (*api.BackupSchedule, error) {
	location, err := blob.ParseURL(req.Url)
	if err != nil {
		return nil, err
	}
	if err := s.checkSchedule(ctx, req); err != nil {
		return nil, err
	}
	set := &api.BackupSchedule{Url: location.String(), Every: req.Every, FullEvery: req.FullEvery, Span: req.Span}
	return set, s.editSchedule(ctx, location, func(old *api.BackupSchedule, now hlc.Timestamp) *api.BackupSchedule {
		set.Next, set.Last = now, old.GetLast()
		return set
	})
}

// checkSchedule refuses a schedule whose every backup would fail. A server that is down may come back.
func (s *Service) checkSchedule(ctx context.Context, req *api.BackupSchedule) error {
	if every := time.Duration(req.Every); every < minEvery || every > maxEvery || req.FullEvery <= 0 {
		return api.Errorf(api.Code_INVALID, "backups must be from a second to a year apart, and full ones some time apart, not %v and %v",
			every, time.Duration(req.FullEvery))
	}
	if _, err := chain.Wanted(req.Span); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, claimWithin)
	defer cancel()
	store, err := s.cfg.Blobs(ctx, req.Url)
	if err == nil {
		err = archive.Claim(ctx, store, s.cfg.Cluster)
	}
	if api.HasCode(err, api.Code_UNAVAILABLE) {
		return nil
	}
	return err
}

// RemoveSchedule implements api.BackupsServer.
func (s *Service) RemoveSchedule(ctx context.Context, req *api.RemoveScheduleRequest) (*api.RemoveScheduleResponse, error) {
	removed, err := s.deleteRow(ctx, scheduleTable, req.Url)
	return &api.RemoveScheduleResponse{Removed: removed}, err
}

// ListSchedules implements api.BackupsServer.
func (s *Service) ListSchedules(ctx context.Context, _ *api.ListSchedulesRequest) (*api.ListSchedulesResponse, error) {
	resp := &api.ListSchedulesResponse{}
	for row, err := range s.cfg.DB.Scan(ctx, keys.Table(scheduleTable), kv.ScanOptions{}) {
		stored, err := systable.Decode[wire.ScheduleRow](row, err, scheduleVersion)
		if err != nil {
			return nil, err
		}
		schedule := stored.Schedule
		// The row has only the ID of its last job, which stays so until that job is submitted.
		if schedule.Last != nil {
			if last, err := s.cfg.Jobs.Get(ctx, schedule.Last.Id); err == nil {
				schedule.Last = last
			} else if !api.HasCode(err, api.Code_NOT_FOUND) {
				return nil, err
			}
		}
		if last := schedule.Last; last.GetState() == api.Job_FAILED {
			schedule.Next = min(schedule.Next, hlc.Add(last.Finished, retryAfter))
		}
		resp.Schedules = append(resp.Schedules, schedule)
	}
	return resp, nil
}

// editSchedule replaces a URL's schedule, or its absence, with what edit returns, unless that is nil.
func (s *Service) editSchedule(ctx context.Context, location blob.Location, edit func(old *api.BackupSchedule, now hlc.Timestamp) *api.BackupSchedule) error {
	key := rowKey(scheduleTable, location)
	_, err := s.cfg.DB.Update(ctx, func(tx *kv.Tx) error {
		row, err := tx.Get(key)
		stored, err := systable.Decode[wire.ScheduleRow](row, err, scheduleVersion)
		if err != nil {
			return err
		}
		if edited := edit(stored.GetSchedule(), tx.ReadTimestamp()); edited != nil {
			return systable.Put(tx, key, &wire.ScheduleRow{Version: scheduleVersion, Schedule: edited})
		}
		return nil
	})
	return err
}

// RunSchedules starts backups as they fall due, until ctx ends. Every node runs it. The first to note a
// job's ID in the schedule has decided that backup, and any node then submits it, which happens once.
func (s *Service) RunSchedules(ctx context.Context) {
	for {
		mean := lookEvery * time.Duration(max(len(s.cfg.DB.Router().Stores()), 1))
		if !pace.Sleep(ctx, mean/2+rand.N(mean)) {
			return
		}
		if err := s.startDue(ctx); err != nil {
			s.cfg.Logger.Debug("the backup schedules are out of reach", "error", err)
		}
	}
}

func (s *Service) startDue(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, lookWithin)
	defer cancel()
	all, err := s.ListSchedules(ctx, nil)
	if len(all.GetSchedules()) == 0 {
		return err
	}
	now, err := systable.Now(ctx, s.cfg.DB)
	if err != nil {
		return err
	}
	for _, schedule := range all.Schedules {
		err = errors.Join(err, s.advance(ctx, schedule, now))
	}
	return err
}

// advance starts a schedule's next backup if that is due and the last one has finished.
func (s *Service) advance(ctx context.Context, seen *api.BackupSchedule, now hlc.Timestamp) error {
	location, err := blob.ParseURL(seen.Url)
	if err != nil {
		return err
	}
	if now >= seen.Next && (seen.Last == nil || seen.Last.State.Finished()) {
		lastID := seen.Last.GetId()
		err := s.editSchedule(ctx, location, func(current *api.BackupSchedule, now hlc.Timestamp) *api.BackupSchedule {
			if seen = nil; current != nil && current.Last.GetId() == lastID {
				current.Last, current.Next = &api.Job{Id: api.NewJobID()}, nextDue(current, now)
				seen = current
			}
			return seen
		})
		if err != nil {
			return err
		}
	}
	if last := seen.GetLast(); last != nil && last.Created == 0 {
		_, err = s.StartBackup(ctx, &api.StartBackupRequest{Job: last.Id, Url: seen.Url, Span: seen.Span, FullEvery: seen.FullEvery})
	}
	return err
}

// nextDue returns the time after a backup that starts now. It keeps the schedule's rhythm: a retry does
// not move it, and the backups that an outage missed are not made up for.
func nextDue(schedule *api.BackupSchedule, now hlc.Timestamp) hlc.Timestamp {
	if every := uint64(schedule.Every); now >= schedule.Next {
		return now + every - (now-schedule.Next)%every
	}
	return schedule.Next
}
