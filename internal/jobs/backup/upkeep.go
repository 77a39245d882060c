package backup

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

const (
	// upkeepGap is how many of a schedule's intervals, but retryAfter at most, lie between its compactions and expiries.
	upkeepGap = 4
	// looksPerKeep is how often all chains are read, to find what can expire, in the time for which they are kept.
	looksPerKeep = 256
)

// planUpkeep has the schedule start a compaction or an expiry beside its backups, if one is needed. A scheduled
// backup does so because it has read the chain anyway.
func (r *run) planUpkeep(ctx context.Context, catalog chain.Part) error {
	if !r.scheduled() {
		return nil
	}
	seen, err := readRow[wire.ScheduleRow](ctx, r.DB, scheduleTable, scheduleVersion, r.location)
	if seen == nil {
		return err
	}
	if err := r.lookUp(ctx, &seen.Upkeep); err != nil || busy(seen.Upkeep) {
		return err
	}
	now, err := systable.Now(ctx, r.DB)
	if err != nil || now < hlc.Add(max(seen.Upkeep.GetFinished(), seen.Upkeep.GetCreated()), min(upkeepGap*time.Duration(seen.Schedule.Every), retryAfter)) {
		return err
	}
	long, err := r.tooLong(ctx, catalog)
	if err != nil {
		return err
	}
	if len(catalog) > 0 && long == 0 {
		newest := catalog[len(catalog)-1]
		if due, err := r.mergeDue(ctx, seen.Schedule, newest, now); err != nil {
			return err
		} else if due {
			long = newest.Number
		}
	}
	last, failed := seen.Upkeep.GetKind(), failureAfter(seen.Upkeep, nil) != nil
	// A job that has failed may have left work that the chains do not show.
	expiry := r.scheduledExpiry(seen, now)
	compact, expire := long != 0 || failed && last == compactionKind, expiry != nil && failed && last == expiryKind
	looked := !expire && expiry != nil && now >= hlc.Add(seen.NothingToExpire, time.Duration(seen.Schedule.Keep)/looksPerKeep)
	if looked {
		if expire, err = r.canExpire(ctx, expiry); err != nil {
			return err
		}
	}
	var next *api.Job
	switch {
	case expire && (!compact || last != expiryKind): // If both are needed, they alternate.
		next = &api.Job{Id: api.NewJobID(), Kind: expiryKind}
	case compact:
		next = &api.Job{Id: api.NewJobID(), Kind: compactionKind}
	case !looked && seen.Upkeep == nil:
		return nil
	}
	_, err = r.decide(ctx, seen, func(row *wire.ScheduleRow, _ hlc.Timestamp) {
		if row.Upkeep, row.Schedule.UpkeepFailure = next, nil; next != nil {
			row.Schedule.UpkeepFailure = failureAfter(seen.Upkeep, seen.Schedule.UpkeepFailure)
		}
		if looked && !expire {
			row.NothingToExpire = now
		}
	})
	return err
}

func (r *run) canExpire(ctx context.Context, req *api.StartExpiryRequest) (bool, error) {
	catalog, err := archive.Load(ctx, r.store)
	if err != nil {
		return false, err
	}
	// If they cannot be read, the expiry fails for the same reason, and so shows it.
	locks, _ := archive.ReadLocks(ctx, r.store, catalog, req.Before)
	keyless, err := r.keylessChains(ctx, catalog)
	_, trimmable := locks.Trimmable(catalog.Without(keyless), req.Before, req.BaseBefore)
	return trimmable || len(locks.Expirable(catalog, req.Before)) > 0, err
}

// scheduledExpiry drops a chain as soon as it may. A base costs as much as a full backup, so it waits until the
// chain is twice as long as it must be. It returns nil if all is kept, or this node cannot tell yet what is old (T4).
func (c Config) scheduledExpiry(row *wire.ScheduleRow, now hlc.Timestamp) *api.StartExpiryRequest {
	keep := time.Duration(row.Schedule.Keep)
	before := hlc.Add(min(now, c.DB.Router().SteadyFor(keep, row.Since)), -keep)
	if keep <= 0 || before == 0 {
		return nil
	}
	return &api.StartExpiryRequest{Url: row.Schedule.Url, Apply: true, Before: before, BaseBefore: max(hlc.Add(before, -keep), 1)}
}

// steady returns the time by which to judge whether something has reached an age, so that a jump of the clocks deletes nothing (T4).
func (c Config) steady(now hlc.Timestamp, age time.Duration) hlc.Timestamp {
	return min(now, c.DB.Router().Steady(age))
}

// stillKeeps returns what fails unless a schedule is still there, and keeps as much as it did.
func stillKeeps(seen *api.BackupSchedule) func(*kv.Tx) error {
	return func(tx *kv.Tx) error {
		location, err := blob.ParseURL(seen.Url)
		if err != nil {
			return err
		}
		_, found, err := findRow(tx, scheduleTable, location, false)
		row, err := systable.Decode[wire.ScheduleRow](found, err, scheduleVersion)
		if err == nil && row.GetSchedule().GetKeep() != seen.Keep {
			return api.Errorf(api.Code_REFUSED, "the schedule has changed since its expiry was decided on")
		}
		return err
	}
}

// startUpkeep submits the job that a row has decided on.
func (s *Service) startUpkeep(ctx context.Context, row *wire.ScheduleRow, now hlc.Timestamp) (err error) {
	switch j, req := row.Upkeep, s.cfg.scheduledExpiry(row, now); {
	case !unsubmitted(j):
	case j.Kind == compactionKind:
		_, err = s.StartCompaction(ctx, &api.StartCompactionRequest{Job: j.Id, Url: row.Schedule.Url, JoinOnly: true})
	case req != nil:
		req.Job = j.Id
		if _, err = s.cfg.submitIf(ctx, expiryKind, "of ", req, stillKeeps(row.Schedule)); api.HasCode(err, api.Code_ID_REUSED) {
			return nil // Another node has submitted it, with its own time.
		}
	default:
		_, err = s.cfg.decide(ctx, row, func(row *wire.ScheduleRow, _ hlc.Timestamp) { row.Upkeep = nil })
	}
	return err
}
