package server

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// resolve returns the other nodes that a list stands for now. A name that this node or one of the members advertises
// is that node's alone, however many addresses its machine has.
func (c *Config) resolve(ctx context.Context, listed []string, members []*wire.Member) rpc.List {
	var advertised, rest []string
	for _, address := range listed {
		switch {
		case address == c.Advertise:
		case slices.ContainsFunc(members, func(m *wire.Member) bool { return m.Address == address }):
			advertised = append(advertised, address)
		default:
			rest = append(rest, address)
		}
	}
	list := c.rpcOptions().Resolve(ctx, rest)
	list.Addresses = c.others(append(list.Addresses, advertised...))
	return list
}

// others sorts addresses, and leaves out repeats and this node's own.
func (c *Config) others(addresses []string) []string {
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	return slices.DeleteFunc(addresses, func(a string) bool { return a == c.Advertise })
}

// sharedName returns a name of the join list that may be other nodes' too, or "". A resolver may list only the nodes that
// are up, so that such a name leads to this node alone does not show that there are no others (U5, U7).
func (c *Config) sharedName() string {
	options := c.rpcOptions()
	for _, address := range c.Join {
		if address != c.Advertise && options.LooksUp(address) {
			return address
		}
	}
	return ""
}

// listed returns the other nodes that the join list stands for now.
func (inc *incarnation) listed(ctx context.Context) rpc.List {
	return inc.cfg.resolve(ctx, inc.cfg.Join, inc.members.Everyone())
}
