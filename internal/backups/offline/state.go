package offline

import (
	"context"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/fingerprint"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// Plan returns the plan of a span's state as of a time.
func (r *Reader) Plan(asOf uint64, s *api.BackupSpan) (*chainpb.Plan, error) {
	want, err := chain.Wanted(s)
	if err != nil {
		return nil, err
	}
	return r.Catalog.PlanState(asOf, want)
}

// Fingerprint sums a span's rows as of a time.
func (r *Reader) Fingerprint(ctx context.Context, asOf uint64, s *api.BackupSpan) (fingerprint.Sum, error) {
	const unitBytes, merges = 64 << 20, 4
	plan, err := r.Plan(asOf, s)
	if err != nil {
		return fingerprint.Sum{}, err
	}
	units, err := archive.Units(ctx, r.Store, plan, unitBytes)
	if err != nil {
		return fingerprint.Sum{}, err
	}
	var mu sync.Mutex
	var total fingerprint.Sum
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(merges)
	for _, unit := range units {
		group.Go(func() error {
			var sum fingerprint.Sum
			for e, err := range archive.State(ctx, r.Store, chain.Clip(plan, unit.Span)) {
				if err != nil {
					return err
				}
				sum.Add(keys.Bare(e.Key), e.Value)
			}
			mu.Lock()
			defer mu.Unlock()
			total.Merge(sum)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return fingerprint.Sum{}, err
	}
	return total, nil
}

// PlanDiff plans both times for the same keys, although they may lie in chains of different scope.
func (r *Reader) PlanDiff(since, until uint64, s *api.BackupSpan) (before, after *chainpb.Plan, err error) {
	if after, err = r.Plan(until, s); err != nil {
		return nil, nil, err
	}
	if before, err = r.Catalog.PlanState(since, chainpb.Set(after.Spans)); err != nil {
		return nil, nil, err
	}
	if before.AsOf > after.AsOf {
		return nil, nil, api.Errorf(api.Code_INVALID, "a diff's start, %d, lies after its end, %d", before.AsOf, after.AsOf)
	}
	return before, after, nil
}
