package rpc

import (
	"cmp"
	"context"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/protocol"
)

// checkNeed keeps an order from a node that would drop some of its fields. Nodes before version 6 do not refuse one themselves (U3).
func checkNeed(ctx context.Context, conn *grpc.ClientConn, method string, request any) error {
	if !protocol.IsOrder(method) {
		return nil
	}
	need := protocol.NeedOf(request)
	if need.Version == 0 {
		return nil
	}
	var header metadata.MD
	if _, err := wire.NewRoutingClient(conn).Nodes(ctx, &wire.NodesRequest{}, grpc.Header(&header)); err != nil {
		return err
	}
	return need.Check("node", NewestOf(header))
}

// NewestOf returns the newest protocol version of the node that sent a header.
func NewestOf(header metadata.MD) uint32 { return statedVersions(header.Get(versionsHeader)).Newest }

// checkedStream checks each message before it sends it. As with gRPC's own failures to send, the next RecvMsg says why.
type checkedStream struct {
	grpc.ClientStream
	check   func(request any) error
	refused atomic.Pointer[error]
}

func (s *checkedStream) SendMsg(request any) error {
	if err := s.check(request); err != nil {
		s.refused.Store(&err)
		_ = s.CloseSend() // It never fails.
		return err
	}
	return s.ClientStream.SendMsg(request)
}

func (s *checkedStream) RecvMsg(answer any) error {
	if err := s.refused.Load(); err != nil {
		return *err
	}
	return s.ClientStream.RecvMsg(answer)
}

// checkOrder refuses an order that this node, or another that may come to act on it, would only half understand (U3).
func (s *Server) checkOrder(ctx context.Context, request any) error {
	need := protocol.NeedOf(request)
	if err := need.Check("node", s.versions.Newest); err != nil || need.Version <= s.versions.Oldest || s.ClusterVersion == nil {
		return err
	}
	version, err := s.ClusterVersion(ctx, need.Version)
	return cmp.Or(err, need.Check("cluster", version))
}

func (s *Server) checkingOrders(handle grpc.StreamHandler) grpc.StreamHandler {
	return func(server any, in grpc.ServerStream) error { return handle(server, orderStream{in, s}) }
}

type orderStream struct {
	grpc.ServerStream
	server *Server
}

func (s orderStream) RecvMsg(request any) error {
	if err := s.ServerStream.RecvMsg(request); err != nil {
		return err
	}
	return s.server.checkOrder(s.Context(), request)
}
