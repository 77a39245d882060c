package waybill

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// PurgeOptions adjusts a purge. The zero value deletes every row that the span has when the purge is called.
type PurgeOptions struct {
	// Before spares the rows that were last written at or after it. It may lie before the cluster's history, but not
	// in the future. An import or a restore writes its rows at its commit.
	Before Timestamp
	// These are as in [ImportOptions].
	Hold, DryRun, Detach bool
	Watch                func(Job)
}

// Purge deletes a span's rows, however many, at one timestamp. It is an import that the nodes make themselves. The span
// must have a bound. It can be read and written meanwhile, and a row that is written before the purge commits stays.
// The result's Skipped counts the rows that the purge had found by then.
func (db *DB) Purge(ctx context.Context, s Span, opts PurgeOptions) (ImportResult, error) {
	if opts.Before == 0 {
		now, err := db.Now(ctx)
		if err != nil {
			return ImportResult{}, err
		}
		opts.Before = now + 1
	}
	spec := &api.ImportSpec{Purge: &api.ImportSpec_Purge{Keys: s.importKeys(), Before: uint64(opts.Before)}, Hold: opts.Hold, DryRun: opts.DryRun}
	// The caller may write before the job has reached a range. By then no range's clock may still be short of Before.
	if opts.Detach && !pace.Sleep(ctx, hlc.MaxOffset) {
		return ImportResult{}, api.AsError(ctx.Err())
	}
	return db.runImport(ctx, spec, ImportOptions{Detach: opts.Detach, Watch: opts.Watch}, nil)
}

// PurgeSchedule has the cluster purge a span's rows once they are old.
type PurgeSchedule struct {
	Span Span
	// OlderThan is how long after its last write a row may be deleted.
	OlderThan time.Duration
	// Every is the time between purges, a minute at least. The default is a day, or OlderThan if that is less.
	Every time.Duration

	// Last is the latest purge, if there is one. Only [DB.PurgeSchedules] fills it in, as it does Suspended.
	Last *Job
	// Suspended says that no purge starts until the schedule is set again, because the cluster has since been recovered, or become a standby.
	Suspended bool
}

// SetPurgeSchedule makes or replaces the schedule of a span. Its first purge is due at once.
func (db *DB) SetPurgeSchedule(ctx context.Context, s PurgeSchedule) error {
	if s.OlderThan <= 0 {
		return api.Errorf(api.Code_INVALID, "a schedule of purges needs the age at which rows are to go")
	}
	_, err := db.setPurgeSchedule(ctx, s)
	return err
}

// RemovePurgeSchedule ends the schedule of a span, and reports whether there was one. A purge that is under way goes on.
func (db *DB) RemovePurgeSchedule(ctx context.Context, s Span) (removed bool, err error) {
	return db.setPurgeSchedule(ctx, PurgeSchedule{Span: s})
}

func (db *DB) setPurgeSchedule(ctx context.Context, s PurgeSchedule) (existed bool, err error) {
	schedule := &api.PurgeSchedule{Keys: s.Span.importKeys(), OlderThan: int64(s.OlderThan), Every: int64(s.Every)}
	err = db.control.AmendAtAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface, next uint64) error {
		resp, err := api.NewImportsClient(conn).SetPurgeSchedule(ctx, &api.SetPurgeScheduleRequest{Schedule: schedule, NextRevision: next})
		existed = existed || resp.GetExisted()
		return err
	})
	return existed, err
}

// PurgeSchedules returns every schedule, in the order in which they were made.
func (db *DB) PurgeSchedules(ctx context.Context) (schedules []PurgeSchedule, err error) {
	var resp *api.ListPurgeSchedulesResponse
	err = db.control.CallAnyNode(ctx, func(ctx context.Context, conn grpc.ClientConnInterface) (err error) {
		resp, err = api.NewImportsClient(conn).ListPurgeSchedules(ctx, &api.ListPurgeSchedulesRequest{})
		return err
	})
	for _, s := range resp.GetSchedules() {
		schedule := PurgeSchedule{Span: Span{s.Keys.Start, s.Keys.End}, OlderThan: time.Duration(s.OlderThan), Every: time.Duration(s.Every), Suspended: s.Suspended}
		if s.Last != nil {
			schedule.Last = new(newJob(s.Last))
		}
		schedules = append(schedules, schedule)
	}
	return schedules, err
}
