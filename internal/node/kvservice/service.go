package kvservice

import (
	"context"
	"time"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/run"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/serving"
)

// streamPatience ends the streams of routers that are gone, or neither send nor read. Others ping sooner.
const streamPatience = 30 * time.Second

// Register adds the request streams and the routing service to a server that is not yet serving.
func (s *Server) Register(server *rpc.Server) {
	server.Handle(rpc.ClientRequests, streamPatience, func(conn *rpc.Stream) error {
		if err := s.may(serving.OpenStreams); err != nil {
			return err
		}
		return s.serveStream(conn, true)
	})
	server.Handle(rpc.NodeRequests, streamPatience, func(conn *rpc.Stream) error { return s.serveStream(conn, false) })
	wire.RegisterRoutingServer(server, routingService{server: s})
}

type routingService struct {
	wire.UnimplementedRoutingServer
	server *Server
}

// answeredAsLookup answers on the stream's reader, since a lookup costs no more than a get from memory.
func (st *stream) answeredAsLookup(req *wire.Request) bool {
	if req.Lookup == nil {
		return false
	}
	if err := checkBound(req.Key); err != nil {
		st.respond(req.Id, share{}, wire.Failure(err))
	} else {
		again := func(req *wire.Request, done func(*wire.Response)) { done(st.lookup(req)) }
		st.answer(req, share{}, again, st.lookup(req))
	}
	return true
}

func (r routingService) Follow(ctx context.Context, req *wire.FollowRequest) (*wire.FollowResponse, error) {
	return r.server.Follow(ctx, req), nil
}

func (r routingService) Now(ctx context.Context, _ *wire.NowRequest) (*wire.NowResponse, error) {
	var now hlc.Timestamp
	id, err := r.server.router.RunOf(ctx, func(ctx context.Context) (err error) {
		now, err = r.server.Settled(ctx)
		return err
	})
	if err == nil && id == 0 && r.server.node.Run != nil {
		err = run.ErrNone
	}
	return &wire.NowResponse{Timestamp: now, Run: uint64(id)}, err
}

func (r routingService) Nodes(ctx context.Context, _ *wire.NodesRequest) (*wire.NodesResponse, error) {
	s := r.server
	caller := auth.CallerOf(ctx)
	list := &wire.NodesResponse{Cluster: s.node.Cluster, Store: s.node.Self, Clock: s.node.Clock.Trusted(), IdSpace: caller.IDSpace(), Limited: caller.Remit != nil}
	for _, j := range s.node.Clock.Jumps.All() {
		list.Jumps = append(list.Jumps, &wire.ClockJump{From: j.From, To: j.To})
	}
	if s.node.FencedAt != nil {
		list.FencedAt = s.node.FencedAt()
	}
	var cells map[wire.StoreID]uint32
	if s.node.Cells != nil {
		cells = s.node.Cells()
	}
	for _, store := range s.node.Members.Stores() {
		if address, ok := s.node.Members.Address(store); ok {
			list.Nodes = append(list.Nodes, &wire.NodesResponse_Node{Store: store, Address: address, Cell: cells[store]})
		}
	}
	if s.node.GivenUp != nil {
		list.GivenUp = s.node.GivenUp()
	}
	if s.node.OtherAddresses != nil {
		list.OtherAddresses = s.node.OtherAddresses()
	}
	return list, nil
}
