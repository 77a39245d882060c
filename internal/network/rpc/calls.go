package rpc

import (
	"cmp"
	"context"
	"path"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/auth"
)

const (
	// gRPC keeps an answer, and about stateBytes of its call, until the caller opens its window: for good, if that never happens.
	stateBytes = 4 << 10
	// A stream waits once it has so many messages unsent. gRPC would queue a thousand small ones, however well its caller reads.
	unsentPerStream = 8
)

// Access says who may call a gRPC method, and what that shows its connection to be.
type Access struct {
	Role auth.Role
	// Reach is the keys over which the role is needed.
	Reach    span.Span
	Standing account.Standing
}

func (a Access) check(ctx context.Context, method string) error {
	if err := auth.CallerOf(ctx).May(a.Role, a.Reach); err != nil {
		return api.Errorf(api.Code_PERMISSION_DENIED, "%s: %v", path.Base(method), err)
	}
	return nil
}

// openCall judges a call before its request is read, and charges it to its connection. gRPC's tap would do that a
// little sooner, but a call that it refuses keeps its timer until the deadline that the caller chose.
func openCall(ctx context.Context, method string, access Access) (*account.Hold, error) {
	conn := ConnOf(ctx)
	refusal := auth.Report(ctx, access.check(ctx, method))
	if refusal == nil {
		// Nodes call the versioned methods too, which therefore go on without a client's place.
		if placed := conn.account.Raise(access.Standing); !placed && !versioned(method) {
			refusal = account.ErrNoPlace
		}
	}
	if refusal == nil && access.Standing == account.Peer {
		return uncharged, nil
	}
	conn.dropped.free()
	headers, _ := metadata.FromIncomingContext(ctx)
	call, err := conn.account.OpenCall(headers)
	if err = cmp.Or(refusal, err); err != nil {
		conn.end(ctx, call)
	}
	return call, classify(err)
}

// uncharged is on no account. A node's call is part of work that has been admitted (A2).
var uncharged = new(account.Hold)

func (s *Server) chargingCall(method string, handle grpc.MethodHandler) grpc.MethodHandler {
	access := s.accessTo(method)
	return func(server any, ctx context.Context, decode func(any) error, next grpc.UnaryServerInterceptor) (any, error) {
		ctx = auth.WithReporter(ctx, s.reporter)
		call, err := openCall(ctx, method, access)
		if err != nil {
			return nil, err
		}
		conn := ConnOf(ctx)
		answer, err := handle(server, account.With(ctx, conn.account), decode, next)
		message, plain := answer.(proto.Message)
		if err != nil {
			conn.end(ctx, call)
			return nil, err
		}
		if !plain || access.Standing == account.Peer {
			call.Release()
			return answer, nil
		}
		call.Send(proto.Size(message) + stateBytes)
		return Watched{Message: message, Conn: conn, Freed: call.Release}, nil
	}
}

func (s *Server) chargingStream(method string, handle grpc.StreamHandler) grpc.StreamHandler {
	access := s.accessTo(method)
	return func(server any, stream grpc.ServerStream) error {
		ctx := auth.WithReporter(stream.Context(), s.reporter)
		call, err := openCall(ctx, method, access)
		if err != nil {
			return err
		}
		defer ConnOf(ctx).end(ctx, call)
		if access.Standing != account.Peer {
			stream = chargedStream{stream, account.With(ctx, ConnOf(ctx).account), make(chan struct{}, unsentPerStream)}
		}
		return handle(server, stream)
	}
}

type chargedStream struct {
	grpc.ServerStream
	ctx    context.Context
	unsent chan struct{}
}

func (s chargedStream) Context() context.Context { return s.ctx }

// SendMsg charges a message until it has been written, unless its handler watches it.
func (s chargedStream) SendMsg(answer any) error {
	message, plain := answer.(proto.Message)
	if !plain {
		return s.ServerStream.SendMsg(answer)
	}
	select {
	case s.unsent <- struct{}{}:
	case <-s.ctx.Done():
		return status.FromContextError(s.ctx.Err()).Err()
	}
	hold := account.Of(s.ctx).Hold(account.Call)
	hold.Send(proto.Size(message) + stateBytes)
	return s.ServerStream.SendMsg(Watched{Message: message, Conn: ConnOf(s.ctx), Freed: func() {
		hold.Release()
		<-s.unsent
	}})
}

// Writing returns a send for a stream that returns once its message has been written, and that leaves the charging to its
// caller. gRPC's own only queues a message, whatever its size.
func Writing[M proto.Message](stream grpc.ServerStream) (send func(M) error) {
	ctx := stream.Context()
	return func(message M) error {
		written := make(chan struct{})
		if err := stream.SendMsg(Watched{Message: message, Conn: ConnOf(ctx), Freed: func() { close(written) }}); err != nil {
			return err
		}
		select {
		case <-written:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
