package serve

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

var errNotServing = api.Errorf(api.Code_UNAVAILABLE, "the node is not serving: it is starting or stopping, or the cluster needs `waybill init`")

// Gate stands for a Server among gRPC's services, which must be registered before the node has a store.
type Gate struct{ server atomic.Pointer[Server] }

// Register adds the routing services. They answer UNAVAILABLE until the gate is opened.
func Register(registrar grpc.ServiceRegistrar) *Gate {
	g := &Gate{}
	wire.RegisterRoutingServer(registrar, clientService{gate: g})
	wire.RegisterNodeRoutingServer(registrar, nodeService{gate: g})
	return g
}

// Open sends new calls to a server or, if that is nil, refuses them again.
func (g *Gate) Open(s *Server) { g.server.Store(s) }

type clientService struct {
	wire.UnimplementedRoutingServer
	gate *Gate
}

type nodeService struct {
	wire.UnimplementedNodeRoutingServer
	gate *Gate
}

func (n nodeService) Requests(conn requestStream) error {
	s := n.gate.server.Load()
	if s == nil {
		return errNotServing
	}
	return s.serveStream(conn, &s.nodes, check)
}

func (c clientService) Requests(conn requestStream) error {
	s := c.gate.server.Load()
	if s == nil {
		return errNotServing
	}
	return s.serveStream(conn, &s.clients, checkForClient)
}

func (c clientService) Lookup(ctx context.Context, req *wire.LookupRequest) (*wire.LookupResponse, error) {
	s := c.gate.server.Load()
	if s == nil {
		return nil, errNotServing
	}
	if err := checkBound(req.Key); err != nil {
		return nil, err
	}
	return &wire.LookupResponse{Routes: s.Lookup(ctx, req)}, nil
}

func (c clientService) Now(ctx context.Context, _ *wire.NowRequest) (*wire.NowResponse, error) {
	s := c.gate.server.Load()
	if s == nil {
		return nil, errNotServing
	}
	now, err := s.Settled(ctx)
	return &wire.NowResponse{Timestamp: now}, err
}

func (c clientService) Nodes(context.Context, *wire.NodesRequest) (*wire.NodesResponse, error) {
	s := c.gate.server.Load()
	if s == nil {
		return nil, errNotServing
	}
	list := &wire.NodesResponse{Cluster: s.node.Cluster, Store: s.node.Self, Clock: s.node.Clock.Now()}
	for _, store := range s.node.Members.Stores() {
		if address, ok := s.node.Members.Address(store); ok {
			list.Nodes = append(list.Nodes, &wire.NodesResponse_Node{Store: store, Address: address})
		}
	}
	return list, nil
}
