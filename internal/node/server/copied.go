package server

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
)

// checkNoTwin refuses a store that has come to a new address while it still runs at its last. It would take that node's
// place in everyone's table of members, and in a cluster of one nothing else could tell.
func (n *Node) checkNoTwin(identity *wire.Identity) error {
	saved, _ := member.Load(n.cfg.FS, n.dir.Store().Members) // Its damage is for the start to find.
	i := slices.IndexFunc(saved.GetMembers(), func(m *wire.Member) bool { return m.Store == identity.Store })
	if i < 0 {
		return nil
	}
	if last := saved.Members[i].Address; last != n.cfg.Advertise {
		return n.cfg.checkNotTwin(enrol.Dial(n.cfg.dial).Identify(n.ctx, []string{last})[0], identity, n.standing.Load().nonce)
	}
	return nil
}

func (cfg *Config) checkNotTwin(s enrol.Sighting, identity *wire.Identity, ownNonce uint64) error {
	// With another spelling of its own address, a running store would find itself.
	if s.GetCluster() == identity.Cluster && s.GetStore() == identity.Store && s.GetNonce() != ownNonce {
		return api.Errorf(api.Code_REFUSED, "the store in %s is a copy of node %d's, which is running at %s: use an empty store directory, "+
			"which fills up from the other nodes", cfg.Dir, wire.NodeOf(identity.Store), s.Address)
	}
	return nil
}

func (cfg *Config) displaced(identity *wire.Identity, evidence string) error {
	return api.Errorf(api.Code_REFUSED, "the store in %s is an outdated copy of node %d's (%s): use an empty store directory, "+
		"which fills up from the other nodes", cfg.Dir, wire.NodeOf(identity.Store), evidence)
}

// settleContests greets one member after another while some other process gossips as this store. The first that has
// accepted the other one says so (R4). Heartbeats would do that, but a store that has no replicas sends none.
func (inc *incarnation) settleContests(ctx context.Context) {
	for pace.Sleep(ctx, liveness.Tick) {
		select {
		case <-ctx.Done():
		case <-inc.members.Contested():
			others := slices.DeleteFunc(inc.members.Stores(), func(s wire.StoreID) bool { return s == inc.identity.Store || !inc.members.Live(s) })
			if len(others) > 0 {
				_ = inc.network.Greet(ctx, others[rand.N(len(others))]) // A contest that lasts is signalled again.
			}
		}
	}
}
