package export

import (
	"cmp"
	"context"
	"iter"
	"strconv"
	"sync"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/backups/offline"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/feed"
)

// FromBackup is an export from a backup by this program, or one part of it. s is nil for all keys that the backup has.
func FromBackup(ctx context.Context, r *offline.Reader, dest string, s *api.BackupSpan, spec *api.ExportSpec, part rows.Part, report func(done, total int)) (*api.ExportResult, error) {
	if err := cmp.Or(Check(spec), feed.Options{Span: keys.Users, Part: part}.Validate()); err != nil {
		return nil, err
	}
	o := feed.Options{Since: spec.Since, Until: spec.Until, Cursor: spec.Cursor, Unproven: spec.Unproven, Relative: spec.Relative}
	source, err := backupSource(r, s, o)
	if err != nil {
		return nil, err
	}
	e := &Export{ID: strconv.FormatUint(api.NewJobID(), 10), Part: part, Report: report}
	if part.Of > 1 {
		e.ID = SharedID(source.State.Cluster, spec, part.Of)
	}
	e.Plan = func(ctx context.Context) (*wire.ParquetPlan, error) { return source.Plan(ctx, spec, part.Of) }
	if e.To, err = Open(ctx, dest, r.Open); err != nil {
		return nil, err
	}
	// The stored plan may be another part's, with other times.
	var settle sync.Once
	var unsettled error
	return e.RunHere(ctx, func(ctx context.Context, job *wire.ParquetJob, piece span.Span) iter.Seq2[rows.Entry, error] {
		settle.Do(func() {
			if o.Until = job.Until; o.Since != 0 {
				o.Since = job.Since
			}
			source, unsettled = backupSource(r, s, o)
		})
		if unsettled != nil {
			return func(yield func(rows.Entry, error) bool) { yield(rows.Entry{}, unsettled) }
		}
		return source.Read(ctx, job, piece)
	})
}

func backupSource(r *offline.Reader, s *api.BackupSpan, o feed.Options) (*Backup, error) {
	state, err := r.Plan(cmp.Or(o.Until, chain.Latest), s)
	if err != nil {
		return nil, err
	}
	source, until := &Backup{Store: r.Store, State: chain.Clip(state, keys.Users)}, state.AsOf
	if o.Since == 0 && o.Cursor == "" {
		source.Cursor, err = r.Cursor(until, s)
		return source, err
	}
	o.Until = until
	f, err := r.PlanFeed(s, o)
	if err != nil {
		return nil, err
	}
	if f.WithinPeriod() {
		return nil, ErrWithinPeriod
	}
	source.Periods, source.Cursor = f.Whole(state.AsOf)
	return source, nil
}
