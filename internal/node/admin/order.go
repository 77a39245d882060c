package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/placement/balance"
)

// OrderNode implements api.Admin. Maintenance on each node carries the order out.
func (s *Service) OrderNode(ctx context.Context, req *api.OrderNodeRequest) (*api.OrderNodeResponse, error) {
	kind, err := kindOf(req.Order)
	if err != nil {
		return nil, err
	}
	amend := s.amender(req.NextRevision)
	before, err := s.readPolicy(ctx)
	if err != nil || finished(before, req) {
		return &api.OrderNodeResponse{}, err
	}
	if _, err := s.member(ctx, req.Node); err != nil {
		return nil, err
	}
	// An order that stands already is stored again, which bars the earlier calls that are still on their way.
	if kind != wire.Order_NONE && kind != before.OrderFor(req.Node).GetKind() {
		d, err := s.assessAfterFailover(ctx, before, req.Node, kind)
		if err != nil {
			return nil, err
		}
		if why := d.obstacle(); why != "" {
			return nil, api.Errorf(api.Code_REFUSED, "node %d cannot %s: %s", req.Node, strings.ToLower(kind.String()), why)
		}
	}
	_, err = amend(ctx, func(p *wire.Policy) error {
		switch now := p.OrderFor(req.Node).GetKind(); {
		case finished(p, req):
		case now == wire.Order_REMOVED:
			return errRemoved(req.Node)
		case now != wire.Order_DECOMMISSION || kind != wire.Order_DRAIN:
			p.SetOrder(&wire.Order{Node: req.Node, Kind: kind})
		}
		return nil
	})
	return &api.OrderNodeResponse{}, err
}

func kindOf(order api.OrderNodeRequest_Order) (wire.Order_Kind, error) {
	switch order {
	case api.OrderNodeRequest_UNDRAIN:
		return wire.Order_NONE, nil
	case api.OrderNodeRequest_DRAIN:
		return wire.Order_DRAIN, nil
	case api.OrderNodeRequest_DECOMMISSION:
		return wire.Order_DECOMMISSION, nil
	}
	return 0, api.Errorf(api.Code_INVALID, "this node knows no order %d", order)
}

// finished reports whether a request repeats a decommission that is complete.
func finished(p *wire.Policy, req *api.OrderNodeRequest) bool {
	return req.Order == api.OrderNodeRequest_DECOMMISSION && p.OrderFor(req.Node).GetKind() == wire.Order_REMOVED
}

// CheckOrder implements api.Admin.
func (s *Service) CheckOrder(ctx context.Context, req *api.OrderNodeRequest) (*api.CheckOrderResponse, error) {
	kind, err := kindOf(req.Order)
	if err != nil {
		return nil, err
	}
	p, err := s.readPolicy(ctx)
	if err != nil {
		return nil, err
	}
	if finished(p, req) {
		return s.checkGone(ctx, req.Node)
	}
	m, err := s.member(ctx, req.Node)
	if err != nil {
		return nil, err
	}
	if err := checkStands(p, req.Node, kind); err != nil {
		return nil, err
	}
	if kind == wire.Order_NONE {
		if s.ask(ctx, m.Store).GetDraining() {
			return &api.CheckOrderResponse{Remaining: "the node has not heard yet, or is stopping"}, nil
		}
		return &api.CheckOrderResponse{}, nil
	}
	d, err := s.assess(ctx, p, req.Node, kind)
	if err != nil {
		return nil, err
	}
	remaining := d.remaining()
	if remaining != "" || kind != wire.Order_DECOMMISSION {
		return &api.CheckOrderResponse{Remaining: remaining}, nil
	}
	if err := s.remove(ctx, req.Node); err != nil {
		return nil, err
	}
	return s.checkGone(ctx, req.Node)
}

// checkGone looks for ranges that gained a replica on a node just before its membership ended. Their holders replace
// those as they would a dead node's.
func (s *Service) checkGone(ctx context.Context, node uint32) (*api.CheckOrderResponse, error) {
	d := &departure{node: node, kind: wire.Order_DECOMMISSION}
	err := s.visitRanges(ctx, keys.All, func(r *wire.Route) error {
		// A range that is not served is waited for only if it is known to have the node, as when that held its lease.
		if r.Range.Id != 0 && d.concerns(r.Range) {
			d.left = append(d.left, r.Range)
		}
		return nil
	})
	return &api.CheckOrderResponse{Remaining: d.remaining()}, err
}

// checkStands fails if another operator has overruled an order.
func checkStands(p *wire.Policy, node uint32, kind wire.Order_Kind) error {
	if now := p.OrderFor(node).GetKind(); now < kind || kind == wire.Order_NONE && now != kind {
		return api.Errorf(api.Code_ABORTED, "node %d was given another order meanwhile: see 'waybill node list'", node)
	}
	return nil
}

// remove ends a node's membership.
func (s *Service) remove(ctx context.Context, node uint32) error {
	everyone := s.cfg.Members.Everyone()
	_, err := s.updatePolicy(ctx, func(_ *kv.Tx, p *wire.Policy) error {
		if err := checkStands(p, node, wire.Order_DECOMMISSION); err != nil {
			return err
		}
		p.SetOrder(&wire.Order{Node: node, Kind: wire.Order_REMOVED, LastNode: wire.NodeOf(everyone[len(everyone)-1].Store)})
		return nil
	})
	return err
}

// departure is what stands between a node and the end of its drain or decommission.
type departure struct {
	node uint32
	kind wire.Order_Kind
	// own is the node's description of itself, and heirs are the other stores that can take over from it.
	own   *api.Node
	heirs []wire.StoreID
	// left is the ranges that the node has yet to give up, and the others are some of those.
	left, unavailable, heirless []*wire.Descriptor
	// exposed is the ranges that would stop if the node were taken away after its drain.
	exposed []*wire.Descriptor
}

func (s *Service) assess(ctx context.Context, p *wire.Policy, node uint32, kind wire.Order_Kind) (*departure, error) {
	d, nodes := &departure{node: node, kind: kind}, s.nodes(ctx)
	for _, n := range nodes {
		stopping := n.Draining && s.cfg.Members.Node(n.Id).State == wire.Member_DRAINING
		if n.Id == node {
			d.own = n
		} else if n.Live && !stopping && p.OrderFor(n.Id) == nil && !n.ClockBad && (kind == wire.Order_DRAIN || !n.DiskFull) {
			d.heirs = append(d.heirs, wire.NewStoreID(n.Id, n.Life))
		}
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
	// A lease goes to another voter, and a replica to a store that has none.
	takesLease := wire.NodeOf(r.Holder) != d.node || len(stores) < balance.Replicas && len(d.heirs) > 0 || slices.ContainsFunc(d.heirs, votes)
	takesReplica := slices.ContainsFunc(d.heirs, func(heir wire.StoreID) bool { return !votes(heir) })
	moving := len(stores) != len(r.Range.Replicas)
	switch {
	case r.Holder == 0:
		d.unavailable = append(d.unavailable, r.Range)
	case !takesLease || d.kind == wire.Order_DECOMMISSION && !takesReplica && !moving:
		d.heirless = append(d.heirless, r.Range)
	}
	return nil
}

// obstacle names the ranges that the node cannot give up as things are, if there are any.
func (d *departure) obstacle() string {
	switch {
	case len(d.unavailable) > 0:
		return fmt.Sprintf("no node serves %s with a replica there (%s), and a replica can move only while its range has a majority",
			count(len(d.unavailable), "range"), examples(d.unavailable))
	case len(d.heirless) == 0:
		return ""
	case d.kind == wire.Order_DRAIN:
		return fmt.Sprintf("no other replica can take the lease of %s (%s): bring another node back, or undrain one",
			count(len(d.heirless), "range"), examples(d.heirless))
	}
	return fmt.Sprintf("no other node can take its replica of %s (%s): add a node, bring one back, or undrain one",
		count(len(d.heirless), "range"), examples(d.heirless))
}

// remaining says what is still to do, if anything.
func (d *departure) remaining() string {
	switch why := d.obstacle(); {
	case why != "":
		return why
	case len(d.left) > 0:
		return fmt.Sprintf("it has yet to give up %s (%s)", count(len(d.left), "range"), examples(d.left))
	case d.own.GetLive() && (!d.own.Draining || d.own.Leases > 0):
		return "it has yet to give up its last leases"
	case len(d.exposed) > 0:
		return fmt.Sprintf("it holds no lease, but without it %s would stop (%s), since another replica is away or behind: see 'waybill status'",
			count(len(d.exposed), "range"), examples(d.exposed))
	}
	return ""
}
