package restore

import (
	"bytes"
	"cmp"
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/jobs/backup"
)

// dropAtOnce is how many outcomes one transaction removes.
const dropAtOnce = 1000

// withOwnIDs widens a plan for all keys, in their own places, to the outcomes under callers' own IDs (X6). Any
// other restore leaves those out: a repeat must not count as done where its writes may be missing.
func (r *run) withOwnIDs(catalog chain.Part, plan *chainpb.Plan) (*chainpb.Plan, error) {
	if len(r.req.IntoPrefix) > 0 || len(chainpb.Set(plan.Spans).Gaps(keys.Users)) > 0 {
		return plan, nil
	}
	wider, err := catalog.PlanAt(plan.AsOf, span.Set{keys.BackedUp})
	if r.linkLacksOwnIDs = api.HasCode(err, api.Code_NOT_COVERED); r.linkLacksOwnIDs {
		// None comes back from the link, but the later ones end all the same.
		plan.Spans, plan.OwnIdsFrom = chainpb.Spans(span.Set{keys.BackedUp}), plan.AsOf
		return plan, nil
	}
	return wider, err
}

// keepEarlierOutcomes stages what the cluster itself has of the outcomes that its link lacks.
func (r *run) keepEarlierOutcomes(ctx context.Context, plan *chainpb.Plan) error {
	if !r.linkLacksOwnIDs || r.req.DryRun || plan.Cluster != r.DB.Router().Node().Cluster {
		return nil
	}
	stage := func(at hlc.Timestamp) (err error) {
		w, replaced := r.Protocol.NewWriter(ctx, r.handle.ID(), nil), lastReplacement(plan)
		for row, failure := range r.DB.Scan(ctx, keys.Txns, kv.ScanOptions{At: at}) {
			if err = failure; err == nil && replaced <= row.Timestamp && row.Timestamp <= plan.AsOf {
				err = w.Add(row.Key, row.Value)
			}
			if err != nil {
				break
			}
		}
		_, closeErr := w.Close()
		return cmp.Or(err, closeErr)
	}
	if err := stage(plan.AsOf); !api.HasCode(err, api.Code_NOT_COVERED) {
		return err
	}
	return stage(0)
}

func (r *run) restoresOwnIDs() bool { return chain.Overlaps(chainpb.Set(r.saved.Spans), keys.Txns) }

// lastReplacement returns when, by a plan's time, a restore had last replaced the outcomes under own IDs. The chain still has
// the earlier ones for as long as that job took to delete them (X6).
func lastReplacement(plan *chainpb.Plan) (at hlc.Timestamp) {
	for _, outcome := range plan.Ledger {
		if outcome.OwnIds && outcome.Committed <= plan.AsOf {
			at = max(at, outcome.Committed)
		}
	}
	return at
}

// mayBeForeign reports whether the cluster may lack the outcomes of the commits that a plan brings. Its own backup can hold
// history that it has lost. That history is of an earlier run, and the cluster has lost the record of the link too.
func (r *run) mayBeForeign(ctx context.Context, store blob.Store, chains chain.Part, plan *chainpb.Plan) (bool, error) {
	if plan.Cluster != r.DB.Router().Node().Cluster {
		return true, nil
	}
	if current, err := r.DB.Router().AwaitRun(ctx); err != nil || plan.AsOf > current.Began {
		return false, err
	}
	own, err := backup.Remembers(ctx, r.DB, store, r.req.Url, chains, plan.Chain, plan.AsOf)
	return !own, err
}

// admitUnknown tells the cluster up to when own IDs may have outcomes that it will not get (X7).
func (r *run) admitUnknown(ctx context.Context, plan *chainpb.Plan) error {
	if r.req.DryRun {
		return nil
	}
	until, router := min(plan.OwnIdsFrom, plan.AsOf), r.DB.Router()
	if !r.restoresOwnIDs() {
		if !r.foreign {
			return nil
		}
		until = plan.AsOf
	}
	return router.Each(ctx, keys.Txns, 1, func(span.Span) *wire.Request {
		return &wire.Request{OwnIds: &wire.OwnIDs{UnknownUntil: until}}
	}, func(span.Span, *wire.Response) error { return nil })
}

// dropLaterOutcomes removes the outcomes that the cluster had before a restore of everything committed, and that
// the restore did not replace. Their writes are gone, so their repeats must apply.
func (r *run) dropLaterOutcomes(ctx context.Context, committed hlc.Timestamp) error {
	var stale [][]byte
	for row, err := range r.DB.Scan(ctx, keys.Txns, kv.ScanOptions{}) {
		if err == nil && row.Timestamp < committed {
			stale = append(stale, bytes.Clone(row.Key))
		}
		if err == nil && len(stale) == dropAtOnce {
			stale, err = nil, r.dropOnceWritable(ctx, stale, committed)
		}
		if err != nil {
			return err
		}
	}
	return r.dropOnceWritable(ctx, stale, committed)
}

// drop spares an outcome that has been stored anew meanwhile.
func (r *run) drop(ctx context.Context, anchors [][]byte, before hlc.Timestamp) error {
	_, err := r.DB.Update(ctx, func(tx *kv.Tx) error {
		for _, anchor := range anchors {
			row, err := tx.Get(anchor)
			if err == nil && row.Timestamp < before {
				err = tx.Delete(anchor)
			}
			if err != nil && !api.HasCode(err, api.Code_NOT_FOUND) {
				return err
			}
		}
		// After the reads, so that a later rejoin fails the commit. The restore may have been given up, and these outcomes count again.
		return r.checkNotRejoined(ctx, r.handle)
	})
	return err
}
