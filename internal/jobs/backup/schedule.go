package backup

import (
	"cmp"
	"context"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

const (
	scheduleTable   = "schedule"
	scheduleVersion = 1
	minEvery        = time.Second
	maxEvery        = 365 * 24 * time.Hour
	// minLateness is how late a link must be at least for its schedule to be overdue.
	minLateness = 15 * time.Second
	// claimWithin bounds the early check of a new schedule's URL.
	claimWithin = 2 * time.Second
)

// SetSchedule implements api.BackupsServer.
func (s *Service) SetSchedule(ctx context.Context, req *api.BackupSchedule) (*api.BackupSchedule, error) {
	inTurn := s.cfg.InTurn(req.NextRevision)
	location, err := blob.ParseURL(req.Url)
	if err != nil {
		return nil, err
	}
	if err := s.checkSchedule(ctx, req); err != nil {
		return nil, err
	}
	aliases, err := s.cfg.removeAliases(ctx, location)
	if err != nil {
		return nil, err
	}
	set := &api.BackupSchedule{Url: location.String(), Every: req.Every, FullEvery: req.FullEvery, Keep: req.Keep, Lock: req.Lock, Span: req.Span}
	err = inTurn(ctx, func(tx *kv.Tx) (changes bool, err error) {
		err = editRowIn(tx, scheduleTable, scheduleVersion, location, func(tx *kv.Tx, row *wire.ScheduleRow) (*wire.ScheduleRow, error) {
			now := tx.ReadTimestamp()
			changes = row == nil || !sameOrders(row.Schedule, set)
			row = cmp.Or(row, &wire.ScheduleRow{Version: scheduleVersion})
			set.Next, set.Last, set.Failure = now, row.Schedule.GetLast(), row.Schedule.GetFailure()
			row.Schedule, row.Since, row.NothingToExpire, row.DoubtedKeep = set, now, 0, 0
			return row, nil
		})
		return changes, err
	})
	if err != nil {
		return nil, err
	}
	// A backup that ended under an old name just now found no schedule to follow.
	return set, s.cfg.moveProtections(ctx, aliases, location)
}

func sameOrders(a, b *api.BackupSchedule) bool {
	return a.Url == b.Url && a.Every == b.Every && a.FullEvery == b.FullEvery && a.Keep == b.Keep && a.Lock == b.Lock && proto.Equal(a.Span, b.Span)
}

// checkSchedule refuses a schedule whose every backup would fail. A server that is down may come back, and on one
// that is full the schedule may make room.
func (s *Service) checkSchedule(ctx context.Context, req *api.BackupSchedule) error {
	if every := time.Duration(req.Every); every < minEvery || every > maxEvery || req.FullEvery <= 0 {
		return api.Errorf(api.Code_INVALID, "backups must be from a second to a year apart, and full ones some time apart, not %v and %v",
			every, time.Duration(req.FullEvery))
	}
	if req.Keep < 0 {
		return api.Errorf(api.Code_INVALID, "the time to keep backups for cannot be negative")
	}
	if req.Lock < 0 || time.Duration(req.Lock) > maxLock {
		return api.Errorf(api.Code_INVALID, "backups can be locked for up to 100 years, not for %v", time.Duration(req.Lock))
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
	if err == nil && req.Lock != 0 {
		now, lock := time.Now(), time.Duration(req.Lock)
		err = lockUntil(now.Add(min(lock, time.Hour)), now.Add(lock), func(until time.Time) error { return store.Lock(ctx, until, chain.OwnerName) })
	}
	if api.HasCode(err, api.Code_UNAVAILABLE) || api.HasCode(err, api.Code_DISK_FULL) {
		return nil
	}
	return err
}

// RemoveSchedule implements api.BackupsServer.
func (s *Service) RemoveSchedule(ctx context.Context, req *api.RemoveScheduleRequest) (*api.RemoveScheduleResponse, error) {
	location, err := blob.ParseURL(req.Url)
	if err != nil {
		return nil, err
	}
	var removed bool
	err = s.cfg.InTurn(req.NextRevision)(ctx, func(tx *kv.Tx) (_ bool, err error) {
		removed, err = deleteRowIn(tx, scheduleTable, location)
		return removed, err
	})
	if err == nil && !removed {
		var aliases []blob.Location
		aliases, err = s.cfg.removeAliases(ctx, location)
		removed = len(aliases) > 0
	}
	return &api.RemoveScheduleResponse{Removed: removed}, err
}

// ListSchedules implements api.BackupsServer.
func (s *Service) ListSchedules(ctx context.Context, _ *api.ListSchedulesRequest) (*api.ListSchedulesResponse, error) {
	rows, err := s.judgedSchedules(ctx)
	resp := &api.ListSchedulesResponse{}
	if len(rows) == 0 {
		return resp, err
	}
	// Damage that a reader has met is noted only in the storage, until the next backup looks.
	urls, err := s.healthOf(ctx, rows)
	for _, h := range urls {
		if h.Schedule != nil && h.Damage != nil {
			h.Schedule.Damage = strings.ToValidUTF8(h.Damage.Error(), "?")
		}
	}
	for _, row := range rows {
		resp.Schedules = append(resp.Schedules, row.Schedule)
	}
	return resp, err
}

// judgedSchedules is schedules with how far each has come.
func (s *Service) judgedSchedules(ctx context.Context) ([]*wire.ScheduleRow, error) {
	rows, now, err := s.schedules(ctx)
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		location, err := blob.ParseURL(row.Schedule.Url)
		if err != nil {
			return nil, err
		}
		p, err := readProtection(ctx, s.cfg.DB, location)
		if err != nil {
			return nil, err
		}
		schedule := row.Schedule
		schedule.Covered, schedule.Damage = covered(p), p.GetDamage()
		every := time.Duration(schedule.Every)
		schedule.Overdue = now > hlc.Add(max(schedule.Covered, row.Since), every+max(every/2, minLateness))
	}
	return rows, nil
}

// schedules returns the rows with their jobs as they are now, and the time.
func (s *Service) schedules(ctx context.Context) (rows []*wire.ScheduleRow, now hlc.Timestamp, err error) {
	for stored, err := range s.cfg.DB.Scan(ctx, keys.Table(scheduleTable), kv.ScanOptions{}) {
		row, err := systable.Decode[wire.ScheduleRow](stored, err, scheduleVersion)
		if err != nil {
			return nil, 0, err
		}
		schedule := row.Schedule
		if err := cmp.Or(s.cfg.lookUp(ctx, &schedule.Last), s.cfg.lookUp(ctx, &row.Interim), s.cfg.lookUp(ctx, &row.Upkeep)); err != nil {
			return nil, 0, err
		}
		schedule.UpkeepFailure = failureAfter(row.Upkeep, schedule.UpkeepFailure)
		if schedule.Failure = failureAfter(schedule.Last, schedule.Failure); schedule.Last.GetState() == api.Job_FAILED {
			schedule.Next = min(schedule.Next, hlc.Add(schedule.Last.Finished, retryAfter))
		}
		rows = append(rows, row)
	}
	if len(rows) > 0 {
		now, err = systable.Now(ctx, s.cfg.DB)
	}
	return rows, now, err
}

// lookUp fills in a job of which a row has only the ID. It stays so until the job is submitted.
func (c Config) lookUp(ctx context.Context, j **api.Job) error {
	if *j == nil {
		return nil
	}
	found, err := c.Jobs.Get(ctx, (*j).Id)
	if err == nil {
		*j = found
	} else if api.HasCode(err, api.Code_NOT_FOUND) {
		return nil
	}
	return err
}

// failureAfter returns what is failing, given the latest job and what failed before it.
func failureAfter(latest *api.Job, before *api.Error) *api.Error {
	switch {
	case latest.GetParked():
		return api.AsError(api.Errorf(api.Code_INTERNAL, "job %d is parked, because it kept crashing", latest.Id))
	case latest.GetState() == api.Job_SUCCEEDED:
		return nil
	case latest.GetState() == api.Job_FAILED:
		return latest.Error
	default:
		return before
	}
}

// scopeOf returns the keys that all of a schedule's links have.
func scopeOf(schedule *api.BackupSchedule) *api.BackupSpan {
	return cmp.Or(schedule.Span, &api.BackupSpan{})
}
