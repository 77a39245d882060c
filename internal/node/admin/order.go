package admin

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// OrderNode implements api.Admin. Maintenance on each node carries the order out.
func (s *Service) OrderNode(ctx context.Context, req *api.OrderNodeRequest) (*api.OrderNodeResponse, error) {
	kind, err := kindOf(req.Order)
	if err != nil {
		return nil, err
	}
	amend := s.amender(req.NextRevision)
	before, err := s.readPolicy(ctx)
	if err != nil {
		return nil, err
	}
	nodes := slices.Compact(slices.Sorted(slices.Values(append(slices.Clone(req.MoreNodes), req.Node))))
	nodes = slices.DeleteFunc(nodes, func(node uint32) bool { return finished(before, node, kind) })
	if len(nodes) == 0 {
		return &api.OrderNodeResponse{}, nil
	}
	if err := s.checkFeasible(ctx, before, nodes, kind); err != nil {
		return nil, err
	}
	// An order that stands already is stored again, which bars the earlier calls that are still on their way.
	_, err = amend(ctx, func(p *wire.Policy) error { return giveOrder(p, nodes, kind) })
	return &api.OrderNodeResponse{}, err
}

func giveOrder(p *wire.Policy, nodes []uint32, kind wire.Order_Kind) error {
	for _, node := range nodes {
		switch now := p.OrderFor(node).GetKind(); {
		case finished(p, node, kind):
		case now == wire.Order_REMOVED:
			return errRemoved(node)
		case now != wire.Order_DECOMMISSION || kind != wire.Order_DRAIN:
			p.SetOrder(&wire.Order{Node: node, Kind: kind})
		}
	}
	return nil
}

// checkFeasible fails unless each of the nodes could carry an order out while all of them have it.
func (s *Service) checkFeasible(ctx context.Context, before *wire.Policy, nodes []uint32, kind wire.Order_Kind) error {
	for _, node := range nodes {
		if _, err := s.member(ctx, node); err != nil {
			return err
		}
	}
	after := cmp.Or(before.CloneVT(), &wire.Policy{})
	if err := giveOrder(after, nodes, kind); err != nil {
		return err
	}
	for _, node := range nodes {
		if kind == wire.Order_NONE || kind == before.OrderFor(node).GetKind() {
			continue
		}
		d, err := s.assessAfterFailover(ctx, after, node, kind)
		if err != nil {
			return err
		}
		if why := d.obstacle(); why != "" {
			return api.Errorf(api.Code_REFUSED, "node %d cannot %s: %s", node, strings.ToLower(kind.String()), why)
		}
	}
	return nil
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

// finished reports whether an order repeats a decommission that is complete.
func finished(p *wire.Policy, node uint32, kind wire.Order_Kind) bool {
	return kind == wire.Order_DECOMMISSION && p.OrderFor(node).GetKind() == wire.Order_REMOVED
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
	if finished(p, req.Node, kind) {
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
	if kind == wire.Order_DECOMMISSION && s.cfg.Members.Live(m.Store) {
		left := s.ask(ctx, m.Store).GetReplicas()
		advancing := s.headway.note(req.Node, left, time.Now())
		if advancing {
			return &api.CheckOrderResponse{Remaining: "it has yet to give up " + count(int(left), "range")}, nil
		}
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
