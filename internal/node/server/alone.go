package server

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
)

// A disk that is empty, or dates from before its cluster grew, cannot say that there are other nodes to ask. Only the flags lie
// outside the disk. So a node whose join list names no other node is a cluster of one (U7): it admits nobody, and runs no store
// that has peers. Every member of a larger cluster then has someone to ask, whatever becomes of its disk (U5, R6).

// alone reports whether every address of the join list leads to this node, or to another cluster. One that is silent may be
// a peer's. So are those of peers, which saves the calls.
func (n *Node) alone(ctx context.Context, cluster uint64, peers []*wire.Member) bool {
	listed := n.others(n.cfg.Join)
	if slices.ContainsFunc(peers, func(m *wire.Member) bool { return slices.Contains(listed, m.Address) }) {
		return false
	}
	return !slices.ContainsFunc(enrol.Dial(n.cfg.dial).Identify(ctx, listed), func(s enrol.Sighting) bool {
		return s.GetNonce() != n.standing.Load().nonce && (s.GetCluster() == 0 || s.Cluster == cluster)
	})
}

// checkMayAdmit refuses to let a cluster of one grow.
func (n *Node) checkMayAdmit(ctx context.Context, inc *incarnation, address string) error {
	if n.alone(ctx, inc.identity.Cluster, append(peersIn(inc.members.Since(0), inc.identity), &wire.Member{Address: address})) {
		return api.Errorf(api.Code_REFUSED, "the node at %s is a cluster of one, since its --join names no other node: restart it with --join %s",
			n.cfg.Advertise, address)
	}
	return nil
}

// checkMayRun refuses to run a member of a larger cluster as a cluster of one.
func (n *Node) checkMayRun(identity *wire.Identity, table *wire.Gossip) error {
	if peers := peersIn(table, identity); len(peers) > 0 && n.alone(n.ctx, identity.Cluster, peers) {
		return api.Errorf(api.Code_REFUSED, "the store in %s belongs to a cluster of %d nodes, but --join names none of the others: "+
			"pass a few, as in --join %s", n.cfg.Dir, len(peers)+1, peers[0].Address)
	}
	return nil
}

// checkSavedPeers is checkMayRun before the store is opened, so that one which is refused is neither migrated nor set aside.
func (n *Node) checkSavedPeers(identity *wire.Identity) error {
	saved, _ := member.Load(n.cfg.FS, n.dir.Store().Members) // Its damage is for the start to find.
	return n.checkMayRun(identity, saved)
}

// peersIn returns the other nodes of a table that have not been removed, nor given up by an abandonment or a recovery.
func peersIn(table *wire.Gossip, own *wire.Identity) []*wire.Member {
	return slices.DeleteFunc(slices.Clone(table.GetMembers()), func(m *wire.Member) bool {
		node := wire.NodeOf(m.Store)
		givenUp := m.Version == 0 && wire.LifeOf(m.Store) > 0
		return node == wire.NodeOf(own.Store) || givenUp || table.Policy.OrderFor(node).GetKind() == wire.Order_REMOVED
	})
}
