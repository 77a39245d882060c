package server

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
)

// checkNoTwin refuses a store that has come to a new address while it still runs at its last. It would take that node's
// place in everyone's table of members, and in a cluster of one nothing else could tell.
func (n *Node) checkNoTwin(identity *wire.Identity) error {
	saved, _ := member.Load(n.cfg.FS, n.dir.Store().Members) // Its damage is for the start to find.
	i := slices.IndexFunc(saved.GetMembers(), func(m *wire.Member) bool { return m.Store == identity.Store })
	if i < 0 {
		return nil
	}
	return n.cfg.checkNotRunningAt(n.ctx, identity, saved.Members[i].Address, n.standing.Load().nonce)
}

func (cfg *Config) checkNotRunningAt(ctx context.Context, identity *wire.Identity, address string, ownNonce uint64) error {
	if address == cfg.Advertise {
		return nil
	}
	// With another spelling of its own address, a running store would find itself.
	s := enrol.Dial(cfg.dial).Identify(ctx, []string{address})[0]
	if s.GetCluster() == identity.Cluster && s.GetStore() == identity.Store && s.GetNonce() != ownNonce {
		return api.Errorf(api.Code_REFUSED, "the store in %s is a copy of node %d's, which is running at %s: use an empty store directory, "+
			"which fills up from the other nodes", cfg.Dir, wire.NodeOf(identity.Store), s.Address)
	}
	return nil
}
