package restore

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/span"
)

// A restore that replaces its target keeps writers out of it, ingests its rows, and then has the ranges delete all others (I13).

func checkReplace(req *api.StartRestoreRequest) error {
	if !req.ReplaceSpan {
		return nil
	}
	if len(req.Span.GetFrom())+len(req.Span.GetTo()) == 0 {
		return api.Errorf(api.Code_INVALID, "name the span that the restore is to replace, by a prefix or a bound")
	}
	return nil
}

func (r *run) reserveLive(ctx context.Context, plan *chainpb.Plan) error {
	if r.req.DryRun {
		return nil
	}
	return r.Protocol.ReserveLive(ctx, r.handle.ID(), r.target(), r.foreign, r.sharedFrom(plan))
}

// stageDeletions does nothing once the commit may have begun, since the ranges then take no more rows.
func (r *run) stageDeletions(ctx context.Context) error {
	if !r.req.ReplaceSpan || r.saved.Deletions != nil || r.handle.Irrevocable() {
		return nil
	}
	var total uint64
	if err := r.Protocol.StageDeletions(ctx, r.handle.ID(), r.handle.Author(), r.target(), func(_ span.Span, deletions uint64) {
		total += deletions
		r.handle.Report("finding rows to delete", total, 0, "rows")
	}); err != nil {
		return err
	}
	r.saved.Deletions = &total
	return r.save(ctx, r.saved)
}
