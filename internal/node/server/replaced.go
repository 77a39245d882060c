package server

import (
	"context"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
)

// abandonReplaced stops ranges waiting for a node that is back without its disk (R6). Its new life may have
// to be granted by one of those very ranges. All nodes are asked, since the replicas that wait need not be here.
func (l *life) abandonReplaced(ctx context.Context, req *wire.JoinRequest) {
	if node := (enrol.Granter{Members: l.members, Dial: l.cfg.dial}).Replaced(ctx, req); node != 0 {
		if _, err := l.admin.AbandonNode(ctx, &api.AbandonNodeRequest{Node: node}); err != nil {
			l.log.Debug("not going on without a node that has lost its disk", "absent", node, "error", err)
		}
	}
}

// gone reports whether a store can never return.
func (l *life) gone(store wire.StoreID) bool {
	return l.members.Superseded(store) || l.members.Removed(store)
}
