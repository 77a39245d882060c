package preflight

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/enrol"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const tableTimeout = 2 * time.Second

// List is a node's join list, and its way to ask the nodes there.
type List struct {
	// Advertise is the node's own address, which Join may include.
	Advertise string
	Join      []string
	// Options says how to connect to other nodes.
	Options func() rpc.Options
}

// Resolve returns the other nodes that a list stands for now. A name that this node or one of the members advertises
// is that node's alone, however many addresses its machine has.
func (l List) Resolve(ctx context.Context, listed []string, members []*wire.Member) rpc.List {
	var advertised, rest []string
	for _, address := range listed {
		switch {
		case address == l.Advertise:
		case slices.ContainsFunc(members, func(m *wire.Member) bool { return m.Address == address }):
			advertised = append(advertised, address)
		default:
			rest = append(rest, address)
		}
	}
	list := l.Options().Resolve(ctx, rest)
	list.Addresses = l.Others(append(list.Addresses, advertised...))
	return list
}

// Others sorts addresses, and leaves out repeats and this node's own.
func (l List) Others(addresses []string) []string {
	addresses = slices.Compact(slices.Sorted(slices.Values(addresses)))
	return slices.DeleteFunc(addresses, func(a string) bool { return a == l.Advertise })
}

// SharedName returns a name of the join list that may be other nodes' too, or "". A resolver may list only the nodes that
// are up, so that such a name leads to this node alone does not show that there are no others (U5, U7).
func (l List) SharedName() string {
	options := l.Options()
	for _, address := range l.Join {
		if address != l.Advertise && options.LooksUp(address) {
			return address
		}
	}
	return ""
}

// Identify asks who is at each address.
func (l List) Identify(ctx context.Context, addresses []string) []enrol.Sighting {
	return enrol.Dial(l.dial).Identify(ctx, addresses)
}

// AskTable returns another node's member table, and tells it nothing.
func (l List) AskTable(ctx context.Context, cluster uint64, address string) (*wire.Gossip, error) {
	ctx, cancel := context.WithTimeout(ctx, tableTimeout)
	defer cancel()
	conn, err := l.dial(address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return wire.NewMembersClient(conn).Exchange(ctx, &wire.Gossip{Cluster: cluster})
}

func (l List) dial(address string) (*grpc.ClientConn, error) { return rpc.Dial(address, l.Options()) }
