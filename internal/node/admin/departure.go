package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/placement/balance"
)

// departure is what stands between a node and the end of its drain or decommission.
type departure struct {
	node uint32
	kind wire.Order_Kind
	// own is the node's description of itself, and heirs are the other stores that can take over from it.
	own   *api.Node
	heirs []wire.StoreID
	// leaving are the nodes whose replicas are being replaced, for which the same heirs must do.
	leaving []uint32
	// left is the ranges that the node has yet to give up, and the others are some of those.
	left, unavailable, leaseStuck, replicaStuck []*wire.Descriptor
	// exposed is the ranges that would stop if the node were taken away after its drain.
	exposed []*wire.Descriptor
	// members counts the cluster's nodes.
	members int
	// voters is what ranges should have once those have left.
	voters balance.Voters
	// short is set if a decommission plainly cannot fit, and cramped says why room may hold it up.
	short   *balance.Shortage
	cramped string
}

func (s *Service) assess(ctx context.Context, p *wire.Policy, node uint32, kind wire.Order_Kind) (*departure, error) {
	d, nodes := &departure{node: node, kind: kind}, s.nodes(ctx)
	d.members = len(nodes)
	for _, n := range nodes {
		stopping := n.Draining && s.cfg.Members.Node(n.Id).State == wire.Member_DRAINING
		if p.OrderFor(n.Id).GetKind() == wire.Order_DECOMMISSION {
			d.leaving = append(d.leaving, n.Id)
		}
		if n.Id == node {
			d.own = n
		} else if n.Live && !stopping && p.OrderFor(n.Id) == nil && !n.ClockBad && (kind == wire.Order_DRAIN || storeOf(n).TakesRepairs()) {
			d.heirs = append(d.heirs, wire.NewStoreID(n.Id, n.Life))
		}
	}
	d.voters = s.cfg.Voters.VotersOf(p, zonesOf(slices.DeleteFunc(slices.Clone(nodes), func(n *api.Node) bool { return slices.Contains(d.leaving, n.Id) })))
	if kind == wire.Order_DECOMMISSION {
		d.weighRoom(nodes, func(n *api.Node) bool { return slices.Contains(d.leaving, n.Id) })
	}
	// The directory says which ranges to ask. It is only a hint, so all are asked before none is said to be left.
	if err := s.visitSomeRanges(ctx, keys.All, d.concerns, d.add); err != nil || len(d.left) > 0 {
		return d, err
	}
	all := rosterOf(nodes)
	return d, s.visitRanges(ctx, keys.All, func(r *wire.Route) error {
		// The node's own word is of its whole store, and one range in doubt must not hide the others.
		counted := func(store wire.StoreID) bool {
			return wire.NodeOf(store) == node && all[store].GetLive() && holderCounts(r, store)
		}
		if slices.ContainsFunc(voters(r.Range), counted) && all.needs(r, node) {
			d.exposed = append(d.exposed, r.Range)
		}
		return d.add(r)
	})
}

// assessAfterFailover is assess, but looks again if ranges are unserved, since they may be electing holders.
func (s *Service) assessAfterFailover(ctx context.Context, p *wire.Policy, node uint32, kind wire.Order_Kind) (*departure, error) {
	d, err := s.assess(ctx, p, node, kind)
	if err != nil || len(d.unavailable) == 0 {
		return d, err
	}
	select {
	case <-time.After(describeTimeout):
		return s.assess(ctx, p, node, kind)
	case <-ctx.Done():
		return d, nil
	}
}

func (d *departure) concerns(r *wire.Descriptor) bool {
	if r.Id == 0 { // Any node that is away may have it.
		return !d.own.GetLive()
	}
	return slices.ContainsFunc(r.Replicas, func(r *wire.Replica) bool { return wire.NodeOf(r.Store) == d.node })
}

func (d *departure) add(r *wire.Route) error {
	if !d.concerns(r.Range) || d.kind == wire.Order_DRAIN && wire.NodeOf(r.Holder) != d.node {
		return nil
	}
	d.left = append(d.left, r.Range)
	stores := voters(r.Range)
	votes := func(store wire.StoreID) bool { return slices.Contains(stores, store) }
	leaves := func(store wire.StoreID) bool { return slices.Contains(d.leaving, wire.NodeOf(store)) }
	// A lease goes to another voter. The holder itself makes one of an heir, if the range lacks a voter or a follower is leaving.
	wanted := d.voters.Of(r.Range)
	getsVoter := len(stores) < wanted || slices.ContainsFunc(stores, func(v wire.StoreID) bool { return v != r.Holder && leaves(v) })
	takesLease := wire.NodeOf(r.Holder) != d.node || getsVoter && len(d.heirs) > 0 || slices.ContainsFunc(d.heirs, votes)
	// Each replica that leaves goes to a store that has none, unless the range has it to spare.
	takesReplica := len(d.heirs)-countFunc(d.heirs, votes) >= countFunc(stores, leaves)-max(len(stores)-wanted, 0)
	moving := len(stores) != len(r.Range.Replicas)
	switch {
	case r.Holder == 0:
		d.unavailable = append(d.unavailable, r.Range)
	case d.kind == wire.Order_DECOMMISSION && !takesReplica && !moving:
		d.replicaStuck = append(d.replicaStuck, r.Range)
	case !takesLease:
		d.leaseStuck = append(d.leaseStuck, r.Range)
	}
	return nil
}

func countFunc(stores []wire.StoreID, counts func(wire.StoreID) bool) int {
	return len(stores) - len(slices.DeleteFunc(slices.Clone(stores), counts))
}

// obstacle names the ranges that the node cannot give up as things are, if there are any.
func (d *departure) obstacle() string {
	switch {
	case len(d.unavailable) > 0:
		return fmt.Sprintf("no node serves %s with a replica there (%s), and a replica can move only while its range has a majority",
			count(len(d.unavailable), "range"), examples(d.unavailable))
	case len(d.leaseStuck) > 0:
		return fmt.Sprintf("no other replica can take the lease of %s (%s): bring another node back, or undrain one",
			count(len(d.leaseStuck), "range"), examples(d.leaseStuck))
	case len(d.replicaStuck) > 0:
		return fmt.Sprintf("no other node can take its replica of %s (%s): add a node, bring one back, undrain one, or free some disk space",
			count(len(d.replicaStuck), "range"), examples(d.replicaStuck))
	case d.short != nil && len(d.left) > 0:
		return fmt.Sprintf("the replicas that are to move need %v: add a node, or free some disk space", d.short)
	case d.kind == wire.Order_DRAIN && d.members == 2:
		return "a cluster of two nodes stops with either, drained or not: add a third first"
	}
	return ""
}

// remaining says what is still to do, if anything.
func (d *departure) remaining() string {
	switch why := d.obstacle(); {
	case why != "":
		return why
	case len(d.left) > 0 && d.cramped != "":
		return fmt.Sprintf("it has yet to give up %s (%s), and %s: add a node, or free some disk space", count(len(d.left), "range"), examples(d.left), d.cramped)
	case len(d.left) > 0:
		return fmt.Sprintf("it has yet to give up %s (%s)", count(len(d.left), "range"), examples(d.left))
	// No range names the node as its holder by now. One that waits for its disk cannot take note of that, and counts its old leases.
	case d.own.GetLive() && (!d.own.Draining || d.own.Leases > 0 && d.own.DiskFault == ""):
		return "it has yet to give up its last leases"
	case len(d.exposed) > 0:
		return fmt.Sprintf("it holds no lease, but without it %s would stop (%s), since another replica is away or behind: see 'waybill status'",
			count(len(d.exposed), "range"), examples(d.exposed))
	}
	return ""
}
