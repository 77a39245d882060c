package restore

import (
	"cmp"
	"context"
	"slices"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// markReplacement is for a chain that may have links of 6de72b7, which do not say whether a restore replaced the outcomes under
// own IDs (X6). It takes one to have done so unless the rows show otherwise, and then admits that outcomes may be missing (X7).
func (r *run) markReplacement(ctx context.Context, store blob.Store, catalog chain.Part, plan *chainpb.Plan) error {
	if !r.restoresOwnIDs() || r.linkLacksOwnIDs || len(catalog.Find(plan.Chain).Last().Key) > 0 {
		return nil
	}
	since := max(lastReplacement(plan), hlc.Add(plan.AsOf, -2*wire.OwnIDTime))
	restores := slices.DeleteFunc(slices.Clone(plan.Ledger), func(o *chainpb.Outcome) bool {
		return !o.Restore || o.Committed <= since || o.Committed > plan.AsOf
	})
	slices.SortFunc(restores, func(a, b *chainpb.Outcome) int { return cmp.Compare(b.Committed, a.Committed) })
	e := evidence{store, catalog}
	for _, o := range restores {
		if older, err := e.firstRow(ctx, keys.Txns, plan.AsOf, 0, o.Committed); err != nil || older == nil {
			return err
		}
		spared, err := r.sparedOutcomes(ctx, e, o.Committed, plan.AsOf)
		if err != nil {
			return err
		}
		if !spared {
			marked := o.CloneVT()
			marked.OwnIds = true
			plan.Ledger[slices.Index(plan.Ledger, o)], plan.OwnIdsFrom = marked, max(plan.OwnIdsFrom, o.Committed)
			break
		}
	}
	return nil
}

// sparedOutcomes reports whether a restore is seen not to have been one of all keys, in the window that holds a later time. Such a restore
// has no older row beside it, and goes on to delete the older outcomes in order of key.
func (r *run) sparedOutcomes(ctx context.Context, e evidence, committed, later hlc.Timestamp) (bool, error) {
	from, end := committed, later
	if w := e.catalog.WindowAround(later, span.Set{keys.BackedUp}); w != nil {
		from, end = max(from, w.Start), w.End
	}
	if due := hlc.Add(from, r.Limits.DropTime); due <= end {
		first, err := e.firstRow(ctx, keys.Txns, from, hlc.Add(due, -wire.OwnIDTime), committed)
		if err == nil && first != nil {
			first, err = e.firstRow(ctx, span.Key(first.Key), min(end, hlc.Add(first.Timestamp, wire.OwnIDTime)), 0, committed)
		}
		if err != nil || first != nil {
			return err == nil, err
		}
	}
	older, err := e.firstRow(ctx, keys.Users, from, 0, committed)
	return older != nil, err
}

// evidence reads rows that are not to be restored.
type evidence struct {
	store   blob.Store
	catalog chain.Part
}

// firstRow returns the first row of a span that is live at a time and appeared between two others, or nil.
func (e evidence) firstRow(ctx context.Context, s span.Span, at, after, before hlc.Timestamp) (*rows.Entry, error) {
	plan, err := e.catalog.PlanAt(at, span.Set{s})
	if err != nil {
		return nil, err
	}
	for row, err := range archive.State(ctx, e.store, plan) {
		if err != nil {
			return nil, err
		}
		if after < row.Timestamp && row.Timestamp < before {
			return &rows.Entry{Key: slices.Clone(row.Key), Timestamp: row.Timestamp}, nil
		}
	}
	return nil, nil
}
