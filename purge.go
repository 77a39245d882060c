package waybill

import (
	"context"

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
