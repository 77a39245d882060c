package server

import (
	"context"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/node/serving"
)

// hungTime is how long a node stays ready after its disk has stopped it from holding leases.
const hungTime = 10 * time.Second

// wantsClients is what load balancers are told: the node is ready, and the cluster has its rows.
func (n *Node) wantsClients() error {
	inc := n.current()
	if err := n.Ready(); err != nil || inc == nil {
		return err
	}
	return inc.restores.CheckFilled()
}

// working fails unless the node does its share for its ranges, since a rolling restart may stop the next node on that word (R11).
func (inc *incarnation) working() error {
	switch live := inc.liveness; {
	case live.Mono() > live.Peer(inc.identity.Store).Grant().Until+hungTime:
		return api.Errorf(api.Code_UNAVAILABLE, "the node's disk has finished no write for over %v", hungTime)
	case !inc.admin.CaughtUp():
		return api.Errorf(api.Code_UNAVAILABLE, "the node's replicas have not caught up since it started")
	}
	return nil
}

func (inc *incarnation) awaitCatchUp(ctx context.Context) {
	select {
	case <-inc.registered:
		inc.admin.AwaitCatchUp(ctx)
	case <-ctx.Done():
	}
}

// describe adds what only this node knows to its description.
func (inc *incarnation) describe(node *api.Node) {
	if err := inc.may(serving.TakeClients); err != nil {
		node.NotServing = api.AsError(err).Message
	}
	node.Recovering = inc.survivor.Unfinished() != nil
	node.Voucher = wire.NodeOf(inc.liveness.Voucher())
	node.DiskSaturated = inc.faults.saturated.Load()
	awaited := inc.inquiry.Awaited()
	node.AsidesInTheWay, node.AsidesToKeep = pathsIn(&inc.asides.inTheWay), pathsIn(&inc.asides.toKeep)
	node.AwaitedAddresses = awaited.Listed
	for _, store := range awaited.Members {
		if !slices.Contains(node.AwaitedNodes, wire.NodeOf(store)) {
			node.AwaitedNodes = append(node.AwaitedNodes, wire.NodeOf(store))
		}
	}
	node.Unlisted = !slices.ContainsFunc(inc.cfg.Join, func(address string) bool { return address != inc.cfg.Advertise })
	node.Unvouched, node.WaitsForTime = inc.store.Unvouched(), inc.liveness.FutureBound()
	for _, store := range inc.liveness.Disagreeing() {
		node.DisagreeingNodes = append(node.DisagreeingNodes, wire.NodeOf(store))
	}
	for _, store := range inc.store.Unheard() {
		if inc.members.Node(wire.NodeOf(store)).GetStore() == store {
			node.UnheardNodes = append(node.UnheardNodes, wire.NodeOf(store))
		}
	}
}
