package backup

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const (
	// retryAfter is how soon a failed backup is followed by another, unless the schedule says sooner.
	retryAfter = time.Minute
	// lookEvery is how often the whole cluster, whatever its size, reads the schedules.
	lookEvery  = 500 * time.Millisecond
	lookWithin = 10 * time.Second
)

// RunSchedules starts jobs as they fall due, until ctx ends. Every node runs it. The first to note a job's ID
// in the schedule has decided that job, and any node then submits it, which happens once.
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
	rows, now, err := s.schedules(ctx)
	for _, row := range rows {
		err = errors.Join(err, s.advance(ctx, row, now))
	}
	return err
}

// advance starts a schedule's next backup if that is due.
func (s *Service) advance(ctx context.Context, seen *wire.ScheduleRow, now hlc.Timestamp) error {
	if now >= seen.Schedule.Next {
		edit, err := s.nextBackup(ctx, seen)
		if edit != nil {
			seen, err = s.decide(ctx, seen, edit)
		}
		if err != nil || seen == nil {
			return err
		}
	}
	schedule := seen.Schedule
	start := func(j *api.Job, chain uint32) (err error) {
		if unsubmitted(j) {
			_, err = s.StartBackup(ctx, &api.StartBackupRequest{Job: j.Id, Url: schedule.Url, Span: scopeOf(schedule), FullEvery: schedule.FullEvery, Chain: chain})
		}
		return err
	}
	return errors.Join(start(schedule.Last, 0), start(seen.Interim, seen.InterimChain))
}

func unsubmitted(j *api.Job) bool { return j != nil && j.Created == 0 }

func busy(j *api.Job) bool { return j != nil && !j.State.Finished() }

// nextBackup returns the edit that decides on a backup that is due, or nil if that must wait.
//
// A URL's backups follow each other. But a regular full backup may take hours, and its next links long to catch
// up, so meanwhile interim backups keep the chain before it on time.
func (s *Service) nextBackup(ctx context.Context, seen *wire.ScheduleRow) (func(*wire.ScheduleRow, hlc.Timestamp), error) {
	last := seen.Schedule.Last
	if !busy(last) {
		onTime := last.GetState() == api.Job_SUCCEEDED && last.Finished-last.Created < uint64(seen.Schedule.Every)
		return func(row *wire.ScheduleRow, now hlc.Timestamp) {
			row.Schedule.Last, row.Schedule.Failure = &api.Job{Id: api.NewJobID()}, seen.Schedule.Failure
			if row.Schedule.Next = nextDue(row.Schedule, now); onTime {
				row.InterimChain, row.Interim = 0, nil
			}
		}, nil
	}
	if unsubmitted(last) || busy(seen.Interim) {
		return nil, nil
	}
	record, err := job.Record(ctx, s.cfg.DB, last.Id)
	var saved wire.BackupCheckpoint
	if err = errors.Join(err, saved.UnmarshalVT(record.GetCheckpoint())); err != nil || saved.Draft == nil {
		return nil, err
	}
	before := saved.Draft.Chain - 1
	if regularFull := saved.Renew && saved.Draft.Reason == ""; before == 0 || !regularFull && before != seen.InterimChain {
		return nil, nil
	}
	return func(row *wire.ScheduleRow, now hlc.Timestamp) {
		row.InterimChain, row.Interim, row.Schedule.Next = before, &api.Job{Id: api.NewJobID()}, nextDue(row.Schedule, now)
	}, nil
}

// decide edits a schedule's row and returns it, with the jobs that were seen. It returns nil if another node
// has started a job since.
func (s *Service) decide(ctx context.Context, seen *wire.ScheduleRow, edit func(*wire.ScheduleRow, hlc.Timestamp)) (decided *wire.ScheduleRow, err error) {
	location, err := blob.ParseURL(seen.Schedule.Url)
	if err != nil {
		return nil, err
	}
	err = s.editSchedule(ctx, location, func(row *wire.ScheduleRow, now hlc.Timestamp) *wire.ScheduleRow {
		if decided = nil; row != nil && slices.EqualFunc(jobsOf(row), jobsOf(seen), sameJob) {
			edit(row, now)
			decided = row.CloneVT()
			return row
		}
		return nil
	})
	if err != nil || decided == nil {
		return nil, err
	}
	for i, j := range jobsOf(decided) {
		if known := jobsOf(seen)[i]; sameJob(j, known) {
			*j = *known
		}
	}
	return decided, nil
}

func jobsOf(row *wire.ScheduleRow) []**api.Job { return []**api.Job{&row.Schedule.Last, &row.Interim} }

func sameJob(a, b **api.Job) bool { return (*a).GetId() == (*b).GetId() }

// nextDue returns the time after a backup that starts now. It keeps the schedule's rhythm: a retry does
// not move it, and the backups that an outage missed are not made up for.
func nextDue(schedule *api.BackupSchedule, now hlc.Timestamp) hlc.Timestamp {
	if every := uint64(schedule.Every); now >= schedule.Next {
		return now + every - (now-schedule.Next)%every
	}
	return schedule.Next
}
