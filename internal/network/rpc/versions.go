package rpc

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/network/account"
)

// Both ends of a gRPC call state their protocol versions in this header.
const (
	versionsHeader = "waybill-protocol"
	versionsFormat = "%d-%d"
)

// prefacePatience bounds the wait for the last byte of a stream's preface.
const prefacePatience = 3 * time.Second

// versioned reports whether a gRPC method may change with the protocol. The public ones never do.
func versioned(method string) bool { return strings.HasPrefix(method, "/waybill.wire.") }

// introductions say who a node is. It answers them in any version, and the caller does the refusing.
var introductions = []string{wire.Enrolment_Identify_FullMethodName, wire.Routing_Nodes_FullMethodName}

func stateVersions(v protocol.Versions) string {
	return fmt.Sprintf(versionsFormat, v.Oldest, v.Newest)
}

func statedVersions(header []string) (v protocol.Versions) {
	if _, err := fmt.Sscanf(strings.Join(header, ""), versionsFormat, &v.Oldest, &v.Newest); err != nil {
		return protocol.Versions{Oldest: protocol.V2, Newest: protocol.V2}
	}
	return v
}

func (o Options) introduce(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, versionsHeader, stateVersions(o.Protocol.OrOwn()), clusterid.Header, o.Cluster)
}

// checkNode keeps a client's order from a node that shares no version with it, and might drop some of its fields unasked (U1).
// The node that led the client there may work beside both.
func (o Options) checkNode(ctx context.Context, conn *grpc.ClientConn, method string) error {
	if o.Cluster == "" || !protocol.IsOrder(method) {
		return nil
	}
	if _, err := wire.NewRoutingClient(conn).Nodes(ctx, &wire.NodesRequest{}); api.HasCode(err, api.Code_REFUSED) {
		return err
	}
	return nil // The order itself meets any other failure.
}

func (o Options) introduceCall(ctx context.Context, method string, req, resp any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if err := o.checkNode(ctx, conn, method); err != nil {
		return err
	}
	var header metadata.MD
	err := invoke(o.introduce(ctx), method, req, resp, conn, append(slices.Clip(options), grpc.Header(&header))...)
	if err == nil && versioned(method) {
		return protocol.Check(o.Protocol.OrOwn(), statedVersions(header.Get(versionsHeader)))
	}
	return err
}

func (o Options) introduceStream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	if err := o.checkNode(ctx, conn, method); err != nil {
		return nil, err
	}
	return open(o.introduce(ctx), desc, conn, method, options...)
}

// versionsOf returns those in which the server answers a method.
func (s *Server) versionsOf(method string) protocol.Versions {
	if s.accessTo(method).Standing != account.Peer {
		return s.versions.ForClients()
	}
	return s.versions
}

func (s *Server) checkCaller(ctx context.Context, method string) error {
	if !versioned(method) || slices.Contains(introductions, method) {
		return nil
	}
	return protocol.Check(statedVersions(metadata.ValueFromIncomingContext(ctx, versionsHeader)), s.versionsOf(method))
}

func (s *Server) checkCall(ctx context.Context, req any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if err := s.checkCaller(ctx, info.FullMethod); err != nil {
		return nil, err
	}
	if protocol.IsOrder(info.FullMethod) {
		if err := s.checkOrder(ctx, req); err != nil {
			return nil, err
		}
	}
	if versioned(info.FullMethod) {
		if err := grpc.SetHeader(ctx, metadata.Pairs(versionsHeader, stateVersions(s.versionsOf(info.FullMethod)))); err != nil {
			return nil, err
		}
	}
	return handle(ctx, req)
}

func (s *Server) checkStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	// A handler of unknown services has not come through RegisterService.
	if err := s.accessTo(info.FullMethod).check(stream.Context(), info.FullMethod); err != nil {
		return err
	}
	if err := s.checkCaller(stream.Context(), info.FullMethod); err != nil {
		return err
	}
	return handle(server, stream)
}

// checkPreface reads the rest of a stream's preface, unless the opener's newest version is already too old.
func (s *Server) checkPreface(stream *Stream, newest byte, kind Kind) error {
	own := s.versions
	if kind == ClientRequests {
		own = own.ForClients()
	}
	opener := protocol.Versions{Oldest: uint32(newest), Newest: uint32(newest)}
	if opener.Newest >= own.Oldest {
		defer time.AfterFunc(prefacePatience, stream.Close).Stop()
		oldest, err := stream.in.ReadByte()
		if err != nil {
			return broken(err)
		}
		opener.Oldest = uint32(oldest)
	}
	stream.newest = opener.Newest
	return protocol.Check(opener, own)
}
