package backup

import (
	"cmp"
	"context"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// A schedule whose full backups are rare merges its newest chain whole in between. That keeps restores of recent times as quick as more full
// backups would. Unlike those, a merged link is deleted once it is outdated.

func (l Limits) mergeEvery() time.Duration { return cmp.Or(l.MergeEvery, 7*24*time.Hour) }

// mergeDue reports whether a schedule should merge a chain now. It leaves that to a full backup that comes soon.
func (c Config) mergeDue(ctx context.Context, schedule *api.BackupSchedule, newest chain.Chain, now hlc.Timestamp) (bool, error) {
	every := c.Limits.mergeEvery()
	if !newest.Stale(hlc.Add(now, -every)) || hlc.Add(newest.FullEnd(), time.Duration(schedule.FullEvery)-every/2) < now {
		return false, nil
	}
	return c.Has(ctx, protocol.Sheets)
}

// ownSchedule returns the schedule that has started the job, or nil.
func (m *merger) ownSchedule(ctx context.Context) (*api.BackupSchedule, error) {
	row, err := readRow[wire.ScheduleRow](ctx, m.DB, scheduleTable, scheduleVersion, m.location)
	if row.GetUpkeep().GetId() != m.handle.ID() {
		return nil, err
	}
	return row.Schedule, nil
}

// mergeIfDue is for a job that only joins, unless it is a schedule's.
func (m *merger) mergeIfDue(ctx context.Context, target *chain.Chain) error {
	schedule, err := m.ownSchedule(ctx)
	if schedule == nil {
		return err
	}
	now, err := systable.Now(ctx, m.DB)
	if err != nil {
		return err
	}
	if due, err := m.mergeDue(ctx, schedule, *target, now); !due {
		return err
	}
	return m.mergeAll(ctx, target, []chain.Run{{Last: target.Last().Link}})
}

// dropOutdated is for each compaction of a schedule that merges whole chains, since an earlier one may have failed after its merge.
// Any other only finishes what those have begun.
func (m *merger) dropOutdated(ctx context.Context) error {
	schedule, err := m.ownSchedule(ctx)
	if err != nil {
		return err
	}
	if time.Duration(schedule.GetFullEvery()) < m.Limits.mergeEvery()*3/2 {
		return archive.FinishDrops(ctx, m.store)
	}
	now, err := systable.Now(ctx, m.DB)
	if err != nil {
		return err
	}
	const phase = "deleting outdated merged links"
	m.handle.Report(phase, 0, 0, "")
	return archive.DropOutdated(ctx, m.store, m.steady(now, archive.PinFor), m.held, m.readBack(ctx, phase))
}
