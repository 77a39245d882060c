package server

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// abandonReplaced stops ranges waiting for a node that has found its own store old or damaged (R6). Its new life may have
// to be granted by one of those very ranges. All nodes are asked, since the replicas that wait need not be here.
func (inc *incarnation) abandonReplaced(ctx context.Context, req *wire.JoinRequest) {
	if node := (enrol.Granter{Members: inc.members, Dial: inc.cfg.dial}).Replaced(ctx, req); node != 0 {
		if _, err := inc.admin.AbandonNode(ctx, &api.AbandonNodeRequest{Node: node}); err != nil {
			inc.log.Debug("not going on without a node that has lost its disk", "absent", node, "error", err)
		}
	}
}

func (inc *incarnation) gone(store wire.StoreID) liveness.Fate {
	switch {
	case inc.members.Superseded(store):
		return liveness.Lost
	case inc.members.Removed(store):
		return liveness.Removed
	}
	return liveness.Member
}
