package server

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
)

// abandonReplaced stops ranges waiting for a node that is back without its disk (R6). Its new life may have
// to be granted by one of those very ranges. All nodes are asked, since the replicas that wait need not be here.
func (inc *incarnation) abandonReplaced(ctx context.Context, req *wire.JoinRequest) {
	if node := (enrol.Granter{Members: inc.members, Dial: inc.cfg.dial}).Replaced(ctx, req); node != 0 {
		if _, err := inc.admin.AbandonNode(ctx, &api.AbandonNodeRequest{Node: node}); err != nil {
			inc.log.Debug("not going on without a node that has lost its disk", "absent", node, "error", err)
		}
	}
}

// gone reports whether a store can never return.
func (inc *incarnation) gone(store wire.StoreID) bool {
	return inc.members.Superseded(store) || inc.members.Removed(store)
}
