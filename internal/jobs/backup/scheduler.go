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
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

const (
	// retryAfter is how soon a failed backup is followed by another, unless the schedule says sooner.
	retryAfter = time.Minute
	// lookEvery is how often the whole cluster, whatever its size, reads the schedules.
	lookEvery  = 500 * time.Millisecond
	lookWithin = 10 * time.Second
	// A node that looks within wakeWithin of when a backup is due looks again just then. Few nodes do, and nearly always one.
	wakeWithin = 6 * lookEvery
	// keptJobs is how many of a schedule's earlier jobs keep their records.
	keptJobs = 32
	// A schedule whose interval lies between these is continuous: see [interval].
	minContinuous, maxContinuous = 5 * time.Second, time.Minute
)

// RunSchedules starts jobs as they fall due, until ctx ends. Every node runs it. The first to note a job's ID
// in the schedule has decided that job, and any node then submits it, which happens once.
func (s *Service) RunSchedules(ctx context.Context) {
	for due := wakeWithin; ; {
		mean := lookEvery * time.Duration(max(len(s.cfg.DB.Router().Stores()), 1))
		wait := mean/2 + rand.N(mean)
		if due < wakeWithin {
			wait = min(wait, due)
		}
		if !pace.Sleep(ctx, wait) {
			return
		}
		var err error
		if due, err = s.startDue(ctx); err != nil {
			s.cfg.Logger.Debug("the backup schedules are out of reach", "error", err)
		}
	}
}

// startDue also returns how soon another backup will be due, or wakeWithin if that is sooner.
func (s *Service) startDue(ctx context.Context) (due time.Duration, err error) {
	ctx, cancel := context.WithTimeout(ctx, lookWithin)
	defer cancel()
	rows, now, err := s.schedules(ctx)
	due = wakeWithin
	if err == nil {
		s.exports.scheduled.Store(len(rows) > 0)
	}
	for _, row := range rows {
		if next := row.Schedule.Next; next > now {
			due = min(due, time.Duration(next-now))
		}
		err = errors.Join(err, s.tend(ctx, row, now), s.advance(ctx, row, now))
	}
	return due, err
}

// tend starts a schedule's upkeep. But one that was set before the table lost history may since have been told to keep
// more, or been removed, so it keeps all until it is set again (B9).
func (s *Service) tend(ctx context.Context, seen *wire.ScheduleRow, now hlc.Timestamp) error {
	if seen.Schedule.Keep == 0 {
		return s.startUpkeep(ctx, seen, now)
	}
	lost, err := ingest.LostUntil(ctx, s.cfg.DB.Router(), keys.Table(scheduleTable))
	if err != nil {
		return err
	} else if lost <= seen.Since {
		return s.startUpkeep(ctx, seen, now)
	}
	_, err = s.cfg.decide(ctx, seen, func(row *wire.ScheduleRow, _ hlc.Timestamp) {
		if row.Since < lost && row.Schedule.Keep != 0 {
			row.DoubtedKeep, row.Schedule.Keep = row.Schedule.Keep, 0
		}
	})
	return err
}

// advance starts a schedule's next backup if that is due.
func (s *Service) advance(ctx context.Context, seen *wire.ScheduleRow, now hlc.Timestamp) error {
	if now >= seen.Schedule.Next {
		edit, err := s.nextBackup(ctx, seen)
		if edit != nil {
			seen, err = s.cfg.decide(ctx, seen, edit)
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

// busy is false for a parked job, which nothing runs until an operator sees to it.
func busy(j *api.Job) bool { return j != nil && !j.State.Finished() && !j.Parked }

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
			if row.Schedule.Next = nextDue(row.Schedule.Next, interval(row.Schedule, last), now); onTime {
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
		row.InterimChain, row.Interim, row.Schedule.Next = before, &api.Job{Id: api.NewJobID()}, nextDue(row.Schedule.Next, interval(row.Schedule, seen.Interim), now)
	}, nil
}

// decide edits a schedule's row and returns it, with the jobs that were seen. It returns nil if another node
// has started a job since.
func (c Config) decide(ctx context.Context, seen *wire.ScheduleRow, edit func(*wire.ScheduleRow, hlc.Timestamp)) (decided *wire.ScheduleRow, err error) {
	location, err := blob.ParseURL(seen.Schedule.Url)
	if err != nil {
		return nil, err
	}
	err = editRow(ctx, c.DB, scheduleTable, scheduleVersion, location, func(tx *kv.Tx, row *wire.ScheduleRow) (*wire.ScheduleRow, error) {
		if decided = nil; row == nil || !slices.EqualFunc(jobsOf(row), jobsOf(seen), sameJob) {
			return nil, nil
		}
		edit(row, tx.ReadTimestamp())
		decided = row.CloneVT()
		for i, before := range jobsOf(seen) {
			if after := jobsOf(decided)[i]; sameJob(before, after) {
				*after = *before
			} else if *before != nil {
				row.Earlier = append(row.Earlier, (*before).Id)
			}
		}
		for ; len(row.Earlier) > keptJobs; row.Earlier = row.Earlier[1:] {
			if err := job.Forget(tx, row.Earlier[0]); err != nil {
				return nil, err
			}
		}
		return row, nil
	})
	return decided, err
}

func jobsOf(row *wire.ScheduleRow) []**api.Job {
	return []**api.Job{&row.Schedule.Last, &row.Interim, &row.Upkeep}
}

func sameJob(a, b **api.Job) bool { return (*a).GetId() == (*b).GetId() }

// interval returns the time between a schedule's backups. A commit is safe only once its link is published, so a
// continuous schedule starts each backup early, by twice what the last one took. No commit then waits for longer
// than the schedule says.
func interval(schedule *api.BackupSchedule, last *api.Job) time.Duration {
	every := time.Duration(schedule.Every)
	if every < minContinuous || every > maxContinuous {
		return every
	}
	return every - min(max(2*time.Duration(last.GetFinished()-last.GetCreated()), every/5), every/2)
}

// nextDue returns the time after a backup that starts now, and was due at a time. It keeps the schedule's rhythm: a
// retry does not move it, and the backups that an outage missed are not made up for.
func nextDue(due hlc.Timestamp, interval time.Duration, now hlc.Timestamp) hlc.Timestamp {
	if every := uint64(interval); now >= due {
		return now + every - (now-due)%every
	}
	return due
}
