package enrol

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
)

// Replaced returns the node whose present store the asker has given up, or zero. An empty directory gives up nothing, since
// it may be a volume that is not mounted (U6). It goes by the member table alone, so it works while the cluster's own tables are not served.
func (g Granter) Replaced(ctx context.Context, req *wire.JoinRequest) (node uint32) {
	node = wire.NodeOf(req.Previous)
	if req.Previous == 0 || g.Members.Node(node).GetStore() != req.Previous || g.check(ctx, req) != nil {
		return 0
	}
	return node
}
