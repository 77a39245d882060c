package waybill

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/cursor"
	"github.com/tallowmere/waybill/internal/jobs/export"
)

// Export is [DB.Export] from the backup, by this program alone, or by several that each have an [ExportOptions.Part].
// The first part to start settles what the latest time is. One that fails or is stopped goes on when it is run again.
func (a *Archive) Export(ctx context.Context, dest string, s *Span, o ExportOptions) (Exported, error) {
	if o.Until == Latest {
		o.Until = 0
	}
	spec := o.spec(*cmp.Or(s, &Span{}))
	if err := cmp.Or(export.Check(spec), FeedOptions{Part: o.Part}.of(Span{}).Validate()); err != nil {
		return Exported{}, err
	}
	source, err := a.exportSource(s, o)
	if err != nil {
		return Exported{}, err
	}
	e := &export.Export{ID: JobID(api.NewJobID()).String(), Part: rows.Part(o.Part), Report: o.report}
	if o.Part.Of > 1 {
		e.ID = export.SharedID(source.State.Cluster, spec, o.Part.Of)
	}
	e.Plan = func(ctx context.Context) (*wire.ParquetPlan, error) { return source.Plan(ctx, spec, o.Part.Of) }
	if e.To, err = export.Open(ctx, dest, a.open); err != nil {
		return Exported{}, err
	}
	// The stored plan may be another part's, with other times.
	var settle sync.Once
	var unsettled error
	return newExported(e.RunHere(ctx, func(ctx context.Context, job *wire.ParquetJob, piece span.Span) iter.Seq2[rows.Entry, error] {
		settle.Do(func() {
			if o.Until = Timestamp(job.Until); o.Since != 0 {
				o.Since = Timestamp(job.Since)
			}
			source, unsettled = a.exportSource(s, o)
		})
		if unsettled != nil {
			return func(yield func(rows.Entry, error) bool) { yield(rows.Entry{}, unsettled) }
		}
		return source.Read(ctx, job, piece)
	}))
}

func (a *Archive) exportSource(s *Span, o ExportOptions) (*export.Backup, error) {
	state, err := a.plan(cmp.Or(o.Until, Latest), s)
	if err != nil {
		return nil, err
	}
	source, until := &export.Backup{Store: a.store, State: chain.Clip(state, keys.Users)}, Timestamp(state.AsOf)
	if o.Since == 0 && o.Cursor == "" {
		next, err := a.Cursor(until, s)
		source.Cursor = string(next)
		return source, err
	}
	f, err := a.planFeed(s, FeedOptions{Since: o.Since, Cursor: o.Cursor, Unproven: o.Unproven, Relative: o.Relative, Until: until})
	if err != nil {
		return nil, err
	}
	if f.at.Until != 0 {
		return nil, export.ErrWithinPeriod
	}
	for _, links := range f.periods {
		f.proof = f.proof.Beyond(disksOf(links...))
	}
	f.scope, source.Periods = f.scope.AnyPart(), slices.Concat(f.periods...)
	source.Cursor = string(f.cursorAt(source.Periods, cursor.Position{Since: state.AsOf}))
	return source, nil
}
