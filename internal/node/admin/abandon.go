package admin

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
)

// AbandonNode implements api.Admin. It needs no range to be served.
//
// It ends the node's life as a grant of its next one would, and nobody waits for a store that is gone (R6).
// Merely ceasing to wait would not do: if a disk that goes on was an old one after all, the node would
// return with logs that contradict the others'.
func (s *Service) AbandonNode(ctx context.Context, req *api.AbandonNodeRequest) (*api.AbandonNodeResponse, error) {
	// Even a node that was decommissioned may be awaited, by replicas that never heard it leave.
	m := s.cfg.Members.Node(req.Node)
	if m == nil {
		var err error
		if m, err = s.member(ctx, req.Node); err != nil {
			return nil, err
		}
	}
	nodes := s.nodes(ctx)
	for began := time.Now(); needed(nodes, req.Node) && time.Since(began) < stallTime && pace.Sleep(ctx, pollTime); {
		nodes = s.nodes(ctx)
	}
	switch {
	case m.Version == 0 && wire.LifeOf(m.Store) > 0: // A life that has never spoken is what an earlier call leaves.
	case runs(nodes, req.Node) && slices.Contains(awaitedBy(nodes), req.Node) && s.cfg.Members.GiveUpAgain(req.Node):
		// It is an earlier life that ranges wait for, and the present one goes on.
	default:
		if err := checkAbandon(nodes, req.Node); err != nil {
			return nil, err
		}
		if err := s.checkAllRangesSeen(ctx, nodes, req.Node); err != nil {
			return nil, err
		}
		next := wire.NewStoreID(req.Node, wire.LifeOf(m.Store)+1)
		s.cfg.Members.Merge(&wire.Gossip{Members: []*wire.Member{{Store: next, Address: m.Address, Zone: m.Zone, AgeMs: math.MaxUint32}}})
	}
	for slices.Contains(awaitedBy(nodes), req.Node) {
		// A disk that was put back may only come to light now.
		s.cfg.Members.GiveUpAgain(req.Node)
		if !pace.Sleep(ctx, pollTime) {
			break
		}
		nodes = s.nodes(ctx)
	}
	return &api.AbandonNodeResponse{}, ctx.Err()
}

func runs(nodes []*api.Node, node uint32) bool {
	return slices.ContainsFunc(nodes, func(n *api.Node) bool { return n.Id == node && n.Live })
}

// stallTime is how long nodes that run may be out of touch before their ranges count as having no majority.
const stallTime = 3 * time.Second

func needed(nodes []*api.Node, node uint32) bool {
	return slices.ContainsFunc(nodes, func(n *api.Node) bool { return slices.Contains(n.NeededNodes, node) })
}

func checkAbandon(nodes []*api.Node, node uint32) error {
	switch {
	case runs(nodes, node):
		return api.Errorf(api.Code_REFUSED, "node %d is running", node)
	case needed(nodes, node):
		return api.Errorf(api.Code_REFUSED, "some ranges of node %d have no majority without its disk: start it or another of "+
			"their nodes or, if their disks are gone for good, see 'waybill recover --help'", node)
	case !slices.Contains(awaitedBy(nodes), node) && !slices.ContainsFunc(nodes, waitsForClocks):
		return api.Errorf(api.Code_REFUSED, "no range waits for node %d; to remove it, run 'waybill node decommission %[1]d'", node)
	}
	return nil
}

// checkAllRangesSeen refuses while some range has no replica on a node that answers: nobody can say whether it needs this one.
func (s *Service) checkAllRangesSeen(ctx context.Context, nodes []*api.Node, node uint32) error {
	var away []*wire.Descriptor
	err := s.visitSomeRanges(ctx, keys.All, func(d *wire.Descriptor) bool { return !seen(nodes, d) }, func(r *wire.Route) error {
		if allAway(nodes, r) {
			away = append(away, r.Range)
		}
		return nil
	})
	if err == nil && len(away) > 0 {
		err = api.Errorf(api.Code_REFUSED, "no running node has a replica of %s, which may need the disk of node %d: %s. Start the other "+
			"nodes first or, if their disks are gone for good, see 'waybill recover --help'", count(len(away), "range"), node, examples(away))
	}
	return err
}

// seen reports whether a range has a replica on a node that answers.
func seen(nodes []*api.Node, d *wire.Descriptor) bool {
	return slices.ContainsFunc(nodes, func(n *api.Node) bool { return n.Live && d.ReplicaOn(wire.NewStoreID(n.Id, n.Life)) != nil })
}

func allAway(nodes []*api.Node, r *wire.Route) bool { return r.Holder == 0 && !seen(nodes, r.Range) }

// orAbandon goes on from the advice to start a node. It offers to abandon the first of these for which that would not be refused.
func (f findings) orAbandon(absent ...uint32) string {
	i := slices.IndexFunc(absent, func(node uint32) bool { return checkAbandon(f.nodes, node) == nil })
	if i < 0 || slices.ContainsFunc(f.ranges, func(r *wire.Route) bool { return allAway(f.nodes, r) }) {
		return ""
	}
	return fmt.Sprintf(" or, if that cannot be done, go on without node %d: 'waybill node abandon %[1]d'", absent[i])
}

// awaitedBy returns, in order, the nodes whose checks any of these wait for.
func awaitedBy(nodes []*api.Node) (awaited []uint32) {
	for _, n := range nodes {
		awaited = append(awaited, n.AwaitedNodes...)
	}
	slices.Sort(awaited)
	return slices.Compact(awaited)
}

// judgeAwaited names the nodes that keep ranges from being served after a restart (R6), or another node from taking part in any.
func (f findings) judgeAwaited(r report) {
	for _, n := range f.nodes {
		if len(n.AwaitedAddresses) > 0 {
			r.problem("Node %d has restarted, and its disk may date from before the cluster grew. It waits to hear from %s of its --join list. "+
				"Start those nodes or, if they are lost for good or no members, start node %[1]d again without them in the list.", n.Id, strings.Join(n.AwaitedAddresses, ", "))
		}
		if n.Voucher != 0 && !runs(f.nodes, n.Voucher) {
			r.problem("Node %d helps no stopped range of node %d to serve again, until that has confirmed that its disk is up to date. Start node %[2]d again%s.",
				n.Id, n.Voucher, f.orAbandon(n.Voucher))
		}
	}
	if f.rangesErr == nil && !slices.ContainsFunc(f.ranges, func(route *wire.Route) bool { return route.Holder == 0 }) {
		return
	}
	awaited := awaitedBy(f.nodes)
	if f.orAbandon(awaited...) != "" {
		r.note("Do not abandon a node on which 'waybill recover' has given these nodes up: they would serve old rows until it starts, and it would lack all that they then write.")
	}
	for _, node := range awaited[:min(len(awaited), maxExamples)] {
		if slices.ContainsFunc(f.nodes, func(n *api.Node) bool { return n.Id == node && n.Live && n.Life > 0 }) {
			r.problem("Ranges wait for node %d, which is running. Unless it has just started or is cut off, they wait for its earlier disk, because "+
				"another of their disks was put back to an older copy, or was away when that was replaced. Nodes that are down may have later writes: start them or, if that cannot "+
				"be done, go on without those writes: 'waybill node abandon %[1]d'.", node)
			continue
		}
		r.problem("Ranges wait for node %d, because another of their nodes has restarted and only it can confirm that this disk is "+
			"up to date. Start it again%s.", node, f.orAbandon(node))
	}
}

func nodesOf(stores []wire.StoreID) (nodes []uint32) {
	for _, store := range stores {
		nodes = append(nodes, wire.NodeOf(store))
	}
	return nodes
}
