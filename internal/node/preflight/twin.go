package preflight

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
)

// CheckNoTwin refuses a store that has come to a new address while it still runs at its last. It would take that node's
// place in everyone's table of members, and in a cluster of one nothing else could tell.
func (n Node) CheckNoTwin(ctx context.Context, identity *wire.Identity, saved *wire.Gossip) error {
	i := slices.IndexFunc(saved.GetMembers(), func(m *wire.Member) bool { return m.Store == identity.Store })
	if i < 0 {
		return nil
	}
	if last := saved.Members[i].Address; last != n.Advertise {
		return CheckNotTwin(n.Dir, n.Identify(ctx, []string{last})[0], identity, n.Nonce())
	}
	return nil
}

// CheckNotTwin fails if a sighting is of another process that runs the store in dir.
func CheckNotTwin(dir string, s enrol.Sighting, identity *wire.Identity, ownNonce uint64) error {
	// With another spelling of its own address, a running store would find itself.
	if s.GetCluster() == identity.Cluster && s.GetStore() == identity.Store && s.GetNonce() != ownNonce {
		return api.Errorf(api.Code_REFUSED, "the store in %s is a copy of node %d's, which is running at %s: use an empty store directory, "+
			"which fills up from the other nodes", dir, wire.NodeOf(identity.Store), s.Address)
	}
	return nil
}

// Displaced is the refusal to run the store in dir, whose place another copy has taken.
func Displaced(dir string, identity *wire.Identity, evidence string) error {
	return api.Errorf(api.Code_REFUSED, "the store in %s is an outdated copy of node %d's (%s): use an empty store directory, "+
		"which fills up from the other nodes", dir, wire.NodeOf(identity.Store), evidence)
}
