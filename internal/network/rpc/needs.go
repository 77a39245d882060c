package rpc

import (
	"cmp"
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill/internal/base/protocol"
)

// NewestOf returns the newest protocol version of the node that sent a header.
func NewestOf(header metadata.MD) uint32 { return statedVersions(header.Get(versionsHeader)).Newest }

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
