package wire

import (
	"cmp"
	"slices"

	"github.com/tallowmere/waybill/internal/base/span"
)

// OrderFor returns the order that a node is under, or nil. The policy may be nil.
func (p *Policy) OrderFor(node uint32) *Order {
	if i, found := p.findOrder(node); found {
		return p.Orders[i]
	}
	return nil
}

// SetOrder replaces a node's order. One of no kind is left out.
func (p *Policy) SetOrder(order *Order) {
	i, found := p.findOrder(order.Node)
	if found {
		p.Orders = slices.Delete(p.Orders, i, i+1)
	}
	if order.Kind != Order_NONE {
		p.Orders = slices.Insert(p.Orders, i, order)
	}
}

func (p *Policy) findOrder(node uint32) (int, bool) {
	return slices.BinarySearchFunc(p.GetOrders(), node, func(o *Order, node uint32) int { return cmp.Compare(o.Node, node) })
}

// FiveVoterKeys returns the users' keys that are to have five voters. The policy may be nil.
func (p *Policy) FiveVoterKeys() (set span.Set) {
	for _, s := range p.GetFiveVoters() {
		set = append(set, s.Span())
	}
	return set
}

// SetFiveVoters adds some keys to those, or takes them out.
func (p *Policy) SetFiveVoters(keys span.Span, five bool) {
	var set span.Set
	for _, s := range p.FiveVoterKeys() {
		set = append(set, span.Set{keys}.Gaps(s)...)
	}
	if five {
		set = append(set, keys)
	}
	p.FiveVoters = nil
	for _, s := range span.NewSet(set...) {
		p.FiveVoters = append(p.FiveVoters, &Span{Start: s.Start, End: s.End})
	}
}
