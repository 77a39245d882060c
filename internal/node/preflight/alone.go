package preflight

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/node/serving"
)

// A disk that is empty, or dates from before its cluster grew, cannot say that there are other nodes to ask. Only the flags lie
// outside the disk. So a node whose join list names no other node is a cluster of one (U7): it admits nobody, and runs no store
// that has peers. Every member of a larger cluster then has someone to ask, whatever becomes of its disk (U5, R6).

// alone reports whether every address of the join list leads to this node, or to another cluster. Those of peers do not,
// which saves the calls. One that is silent, or a name that others may share, may be a peer's or this node's: if only that decides, it is returned.
func (n Node) alone(ctx context.Context, cluster uint64, peers []*wire.Member) (alone bool, silent string) {
	listed := n.Others(n.Join)
	namesPeer := func(m *wire.Member) bool { return slices.Contains(listed, m.Address) }
	if !slices.ContainsFunc(peers, namesPeer) {
		listed = n.Resolve(ctx, listed, nil).Addresses
	}
	if slices.ContainsFunc(peers, namesPeer) {
		return false, ""
	}
	silent = n.SharedName()
	for _, s := range n.Identify(ctx, listed) {
		switch {
		case s.Err != nil || s.Cluster != cluster && slices.Contains(n.FormerClusters(), s.Cluster): // A lost node's return stops no survivor.
			silent = s.Address
		case s.Nonce != n.Nonce() && (s.Cluster == 0 || s.Cluster == cluster):
			return false, ""
		}
	}
	return silent == "", silent
}

// UnlistedFor says why a cluster of one cannot grow by a node. A larger one has shown its lists before, and goes on without the absent.
func (n Node) UnlistedFor(ctx context.Context, identity *wire.Identity, table *wire.Gossip, address string) error {
	peers := peersIn(table, identity)
	alone, silent := n.alone(ctx, identity.Cluster, append(peers, &wire.Member{Address: address}))
	switch {
	case alone:
		return api.Errorf(api.Code_REFUSED, "the node at %s is a cluster of one, since its --join names no other node: restart it with --join %s",
			n.Advertise, address)
	case silent != "" && len(peers) == 0:
		return api.Errorf(api.Code_REFUSED, "the node at %s may be a cluster of one, since no other node of its --join answers: start the one at %s, "+
			"or restart it with --join %s", n.Advertise, silent, address)
	}
	return nil
}

// CheckMayRun refuses to run a member of a larger cluster as a cluster of one.
func (n Node) CheckMayRun(ctx context.Context, identity *wire.Identity, table *wire.Gossip) error {
	peers := peersIn(table, identity)
	if len(peers) == 0 {
		return nil
	}
	var facts serving.Facts
	if alone, _ := n.alone(ctx, identity.Cluster, peers); alone {
		facts.Unlisted = api.Errorf(api.Code_REFUSED, "the store in %s belongs to a cluster of %d nodes, but --join names none of the others: "+
			"pass a few, as in --join %s", n.Dir, len(peers)+1, peers[0].Address)
	}
	return facts.May(serving.RunStore)
}

// peersIn returns the other nodes of a table that have not been removed, nor given up by an abandonment or a recovery.
func peersIn(table *wire.Gossip, own *wire.Identity) []*wire.Member {
	return slices.DeleteFunc(slices.Clone(table.GetMembers()), func(m *wire.Member) bool {
		node := wire.NodeOf(m.Store)
		givenUp := m.Version == 0 && wire.LifeOf(m.Store) > 0
		return node == wire.NodeOf(own.Store) || givenUp || table.Policy.OrderFor(node).GetKind() == wire.Order_REMOVED
	})
}
