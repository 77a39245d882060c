package server

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/member"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/preflight"
	"github.com/tallowmere/waybill/internal/node/startup"
)

// list returns the join list.
func (c *Config) list() preflight.List {
	return preflight.List{Advertise: c.Advertise, Join: c.Join, Options: c.rpcOptions}
}

// listed returns the other nodes that the join list stands for now.
func (inc *incarnation) listed(ctx context.Context) rpc.List {
	return inc.cfg.list().Resolve(ctx, inc.cfg.Join, inc.members.Everyone())
}

// inquire returns the task that has a restarted store's disk checked.
func (inc *incarnation) inquire(recovered bool) func(context.Context) {
	cfg := inc.cfg
	inc.inquiry.Started = startup.Started{
		Identity: inc.identity, List: cfg.list(), Dir: cfg.Dir, Nonce: inc.nonce, Aliased: cfg.Advertise != cfg.Listener.Addr().String(), Recovered: recovered,
		Members: inc.members, Liveness: inc.liveness, Store: inc.store, Greet: inc.network.Greet, Gone: inc.gone, Logger: inc.log,
	}
	return func(ctx context.Context) {
		if err := inc.inquiry.Run(ctx); err != nil {
			inc.twin <- err
		}
	}
}

func (n *Node) checks() preflight.Node {
	return preflight.Node{
		List: n.cfg.list(), FS: n.cfg.FS, Dir: n.cfg.Dir, LocalStores: n.cfg.LocalStores, Logger: n.cfg.Logger, Wall: n.clock.Wall,
		Nonce: func() uint64 { return n.standing.Load().Nonce }, FormerClusters: n.formerClusters,
	}
}

// checkSavedPeers is CheckMayRun before the store is opened, so that one which is refused is neither migrated nor set aside.
func (n *Node) checkSavedPeers(identity *wire.Identity) error {
	saved, _ := member.Load(n.cfg.FS, n.dir.Store().Members) // Its damage is for the start to find.
	return n.checks().CheckMayRun(n.ctx, identity, saved)
}

func (n *Node) checkNoTwin(identity *wire.Identity) error {
	saved, _ := member.Load(n.cfg.FS, n.dir.Store().Members) // Its damage is for the start to find.
	return n.checks().CheckNoTwin(n.ctx, identity, saved)
}
