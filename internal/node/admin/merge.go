package admin

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/placement/splitmerge"
)

// MergeRanges implements api.Admin.
func (s *Service) MergeRanges(ctx context.Context, req *api.MergeRangesRequest) (*api.MergeRangesResponse, error) {
	bound, err := userKey(req.Bound)
	if err != nil {
		return nil, err
	}
	return &api.MergeRangesResponse{}, splitmerge.Merge(ctx, s.router, s.cfg.Places(), bound, func(left, _ *wire.Route) error {
		stores := voters(left.Range)
		if i := slices.IndexFunc(stores, func(v wire.StoreID) bool { return !s.answers(ctx, v) }); i >= 0 {
			return api.Errorf(api.Code_REFUSED, "range %d cannot merge while its replica on node %d is away: a merge needs every replica",
				left.Range.Id, wire.NodeOf(stores[i]))
		}
		return nil
	})
}
