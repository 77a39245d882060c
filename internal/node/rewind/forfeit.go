package rewind

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/jobs/job"
)

// Outcomes under generated IDs, and the ends of jobs, are not among the rows that a revert puts back. Left alone, they
// would acknowledge a call that has waited through the recovery, though its writes are gone (X7).

// forfeit has all ranges record which commits are undone or in doubt. It comes after the revert, so that none is
// called undone before it is.
func (r *reverter) forfeit(ctx context.Context) (err error) {
	period := &wire.Forfeit{After: r.record.Doubt}
	if r.record.To != 0 {
		period = &wire.Forfeit{After: r.record.To, Undone: true}
	}
	if period.After == 0 {
		return nil
	}
	router := r.DB.Router()
	if period.Until = r.record.Until; period.Until == 0 {
		if period.Until, err = router.Now(ctx); err != nil {
			return err
		}
	}
	return router.Each(ctx, keys.BackedUp, rangesAtOnce, func(span.Span) *wire.Request {
		return &wire.Request{OwnIds: &wire.OwnIDs{Forfeit: period}}
	}, func(span.Span, *wire.Response) error { return nil })
}

// doubtJobs is what stays true of the jobs if the revert is never finished.
func (r *reverter) doubtJobs(ctx context.Context) error {
	return r.overruleJobs(ctx, api.Code_OUTCOME_UNKNOWN, "has begun to undo")
}

func (r *reverter) failJobs(ctx context.Context) error {
	return r.overruleJobs(ctx, api.Code_ABORTED, "has undone")
}

// overruleJobs fails each import and restore that committed after the time of the revert.
func (r *reverter) overruleJobs(ctx context.Context, code api.Code, did string) error {
	outcomes, _, err := r.Imports.Outcomes(ctx, 0)
	for i := 0; i < len(outcomes) && err == nil; i++ {
		if o := outcomes[i]; o.Committed > r.record.To {
			why := api.Errorf(code, "job %d had committed at %s, but a recovery %s all writes after %s",
				o.Import, hlc.Format(o.Committed), did, hlc.Format(r.record.To))
			if code == api.Code_ABORTED {
				err = r.Imports.NoteUndone(ctx, o.Import) // First, so that whoever overrules the job later sees it.
			}
			if err == nil {
				err = r.Jobs.Overrule(ctx, job.Request{ID: o.Import, Kind: api.KindImport, Description: "an import or restore whose record was lost"}, why)
			}
		}
	}
	return err
}
