package enrol

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
)

// Replaced returns the node whose present store the asker has lost or given up, or zero. It goes by the member
// table alone, so it works while the cluster's own tables are not served.
func (g Granter) Replaced(ctx context.Context, req *wire.JoinRequest) (node uint32) {
	for _, m := range g.Members.Members() {
		if (m.Store == req.Previous || req.Previous == 0 && m.Address == req.Address) && g.check(ctx, req) == nil {
			return wire.NodeOf(m.Store)
		}
	}
	return 0
}
