package restore

import (
	"context"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/backups/archive"
)

// checkRoom fails if a plan's state plainly cannot fit. It is for a job that has stored none of it yet.
func (r *run) checkRoom(ctx context.Context, what string, plan *chainpb.Plan) error {
	return r.Protocol.CheckRoom(ctx, what, archive.Weight(plan.Layers), func() (uint64, error) {
		store, err := r.Blobs(ctx, r.req.Url)
		if err != nil {
			return 0, err
		}
		return archive.Footprint(ctx, store, plan)
	})
}
