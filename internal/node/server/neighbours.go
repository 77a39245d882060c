package server

import (
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/storage/datadir"
)

// checkNeighbours stands in for a join list (U5). The nodes of a cluster on one machine usually have their directories side by
// side, and one that is off still says on its disk who its peers are. It changes nothing there, and passes over what it cannot read.
func (n *Node) checkNeighbours() error {
	disk := n.cfg.FS
	parent := disk.PathJoin(n.cfg.Dir, "..")
	names, _ := disk.List(parent)
	for _, name := range names {
		dir := disk.PathJoin(parent, name)
		identity, paths := datadir.Peek(disk, dir)
		if identity == nil {
			continue
		}
		saved, _ := member.Load(disk, paths.Members)
		for _, m := range saved.GetMembers() {
			node := wire.NodeOf(m.Store)
			if m.Address == n.cfg.Advertise && node != wire.NodeOf(identity.Store) && saved.Policy.OrderFor(node).GetKind() != wire.Order_REMOVED {
				return api.Errorf(api.Code_REFUSED, "the store in %s knows %s as node %d of cluster %s: start that cluster's other nodes, and this "+
					"one with a --join that names them, or pass --assume-new to found another", dir, m.Address, node, clusterid.Name(identity.Cluster))
			}
		}
	}
	return nil
}
