package export

import (
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/cursor"
	"github.com/tallowmere/waybill/internal/client/feed"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/jobs/export/columns"
)

const (
	// Small ranges share a unit, so that they make few files. A holder's make unitsPerHolder, unless each would then have more than
	// maxUnitRanges, which bounds the work that is lost with a node.
	unitsPerHolder, maxUnitRanges = 8, 32
)

// ErrWithinPeriod refuses a cursor after which only some of a time's versions come.
var ErrWithinPeriod = api.Errorf(api.Code_INVALID, "the cursor lies within a period: an export starts at one from an export, a scan or a resolved line")

// Check refuses a spec that no export could satisfy.
func Check(spec *api.ExportSpec) error {
	if _, err := columns.New(spec.GetFields(), spec.GetText()); err != nil {
		return err
	}
	return feedOptions(spec).Validate()
}

// OfChanges reports whether a spec asks for changes, and not for a state.
func OfChanges(spec *api.ExportSpec) bool { return spec.Since != 0 || spec.Cursor != "" }

func spanOf(spec *api.ExportSpec) span.Span { return keys.UserSpan(spec.GetFrom(), spec.GetTo()) }

func feedOptions(spec *api.ExportSpec) feed.Options {
	return feed.Options{
		Span: spanOf(spec), Since: spec.GetSince(), Cursor: spec.GetCursor(), Stamp: spec.GetSinceStamp(), Unproven: spec.GetUnproven(), Relative: spec.GetRelative(),
	}
}

// Cluster is the rows of a live cluster, as a node or a client reads them.
type Cluster struct{ *kv.DB }

// Plan settles an export's times, proves its start, and cuts its span by the ranges' holders.
func (c Cluster) Plan(ctx context.Context, spec *api.ExportSpec, fileBytes uint64) (*wire.ParquetPlan, error) {
	router := c.Router()
	stamped, err := router.ParseStamp(spec.UntilStamp, spec.Until)
	if err != nil {
		return nil, err
	}
	job := &wire.ParquetJob{Spec: spec, FileBytes: fileBytes}
	plan := &wire.ParquetPlan{Job: job, Cluster: router.Cluster()}
	in, err := router.RunOf(route.WithPin(ctx, route.NewPin(stamped)), func(ctx context.Context) (err error) {
		job.Until, plan.Cursor, err = feed.CursorAt(ctx, c.DB, spanOf(spec), spec.Until, func(hlc.Timestamp) error { return nil })
		return err
	})
	if plan.Run = uint64(in); err != nil {
		return nil, err
	}
	if OfChanges(spec) {
		if job.Since, err = c.proveStart(ctx, spec, job.Until); err != nil {
			return nil, err
		}
	}
	plan.Units, err = c.cut(ctx, spanOf(spec))
	return plan, err
}

// proveStart returns the time after which the changes come, if a feed of the whole span may start there.
func (c Cluster) proveStart(ctx context.Context, spec *api.ExportSpec, until hlc.Timestamp) (hlc.Timestamp, error) {
	empty := feedOptions(spec)
	if empty.Until = spec.Since; spec.Cursor != "" {
		at, _, err := cursor.NewScope(c.Router().Cluster(), span.Set{empty.Span}, rows.Part{}).Decode(spec.Cursor)
		if err != nil {
			return 0, err
		}
		if empty.Until = at.Since; at.Until != 0 {
			return 0, ErrWithinPeriod
		}
	}
	if empty.Until > until {
		return 0, api.Errorf(api.Code_INVALID, "the changes' start, %d, lies after their end, %d", empty.Until, until)
	}
	for _, err := range feed.Read(ctx, c.DB, empty) {
		if err != nil {
			return 0, err
		}
	}
	return empty.Until, nil
}

// cut goes by routes, which are hints: a wrong one only sends rows over the network.
func (c Cluster) cut(ctx context.Context, rest span.Span) (units []*wire.ParquetUnit, _ error) {
	held := map[wire.StoreID]span.Set{}
	for route, err := range c.Router().Ranges(ctx, rest) {
		if err != nil {
			return nil, err
		}
		if piece := rest.Intersect(span.Span{Start: rest.Start, End: route.Range.End}); !piece.Empty() {
			held[route.Holder], rest.Start = append(held[route.Holder], piece), piece.End
		}
	}
	if !rest.Empty() {
		held[0] = append(held[0], rest)
	}
	for _, holder := range slices.Sorted(maps.Keys(held)) {
		for spans := range slices.Chunk(held[holder], min((len(held[holder])+unitsPerHolder-1)/unitsPerHolder, maxUnitRanges)) {
			units = append(units, &wire.ParquetUnit{Number: uint32(len(units)), Spans: chainpb.Spans(spans), Near: holder})
		}
	}
	return units, nil
}

// Read is a [Reader]. It proves nothing about the history: Plan has done that for the start, and Approve does for the time since.
func (c Cluster) Read(ctx context.Context, job *wire.ParquetJob, s span.Span) iter.Seq2[rows.Entry, error] {
	if job.Since != 0 {
		return c.changes(ctx, job, s)
	}
	return func(yield func(rows.Entry, error) bool) {
		for row, err := range c.Scan(ctx, s, kv.ScanOptions{At: job.Until, OfPresent: job.Spec.Until == 0, Long: true}) {
			if !yield(rows.Entry{Key: row.GetKey(), Value: row.GetValue(), Timestamp: row.GetTimestamp()}, err) {
				return
			}
		}
	}
}

func (c Cluster) changes(ctx context.Context, job *wire.ParquetJob, s span.Span) iter.Seq2[rows.Entry, error] {
	o := feed.Options{Span: s, Since: job.Since, Unproven: true, Until: job.Until, Ahead: 2}
	if job.Spec.Until == 0 {
		o.Until, o.Resolving = 0, job.Until
	}
	return func(yield func(rows.Entry, error) bool) {
		for batch, err := range feed.Read(ctx, c.DB, o) {
			if err != nil {
				yield(rows.Entry{}, err)
				return
			}
			for _, v := range batch.Versions {
				if !yield(v, nil) {
					return
				}
			}
		}
	}
}

// Approve fails if all nodes have been down since the plan was made. Their disks may then have been put back between two units.
func (c Cluster) Approve(ctx context.Context, plan *wire.ParquetPlan) error {
	pinned := route.WithPin(ctx, route.NewPin(run.ID(plan.Run)))
	for _, err := range c.Scan(pinned, spanOf(plan.Job.Spec), kv.ScanOptions{At: plan.Job.Until, OfPresent: plan.Job.Spec.Until == 0, Limit: 1}) {
		return err
	}
	return nil
}
