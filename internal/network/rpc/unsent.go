package rpc

import (
	"context"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// gRPC keeps an answer, and its call's state, until the caller opens its window: for good, if that never happens.
// The handler has returned by then, so only the whole connection can give way.
const (
	// unsentPerCall is about the size of that state.
	unsentPerCall = 4 << 10
	// A connection with unsentPerConn may start no more calls, so that one which is merely slow need not give way.
	unsentPerConn = 16 << 20
	unsentInAll   = 128 << 20
	// A stream waits once it has so many. gRPC would queue a thousand small ones, however well its caller reads.
	unsentPerStream = 8
)

var errUnsent = api.Errorf(api.Code_OVERLOADED, "this connection has %d MiB of answers that it has not read", unsentPerConn>>20)

// checkUnsent refuses a call if too many answers wait for its connection. If none leaves for long it hangs up.
func (c *CallerConn) checkUnsent() error {
	if c.dropped.free(); c.unsent.Load() < unsentPerConn {
		return nil
	}
	if since := c.refusedSince.Load(); since == nil {
		c.refusedSince.Store(new(time.Now()))
	} else if time.Since(*since) > keepaliveTimeout {
		c.HangUp()
	}
	return classify(errUnsent)
}

// countUnsent has an answer keep a place until it has been written, unless its handler watches it.
func (s *Server) countUnsent(ctx context.Context, answer any) any {
	message, plain := answer.(proto.Message)
	if !plain {
		return answer
	}
	conn, size := ConnOf(ctx), proto.Size(message)+unsentPerCall
	var leave func()
	if auth.RoleOf(ctx) >= auth.Read {
		leave = s.unsent.Enter(size, conn.HangUp)
	} else {
		leave = s.unsentToStrangers.Enter(1, conn.HangUp)
	}
	conn.unsent.Add(int64(size))
	return Watched{Message: message, Conn: conn, Freed: func() {
		conn.unsent.Add(-int64(size))
		conn.refusedSince.Store(nil)
		leave()
	}}
}

func (s *Server) countingCall(handle grpc.MethodHandler) grpc.MethodHandler {
	return func(server any, ctx context.Context, decode func(any) error, next grpc.UnaryServerInterceptor) (any, error) {
		if err := ConnOf(ctx).checkUnsent(); err != nil {
			return nil, err
		}
		answer, err := handle(server, ctx, decode, next)
		if err != nil {
			return nil, err
		}
		return s.countUnsent(ctx, answer), nil
	}
}

func (s *Server) countingStream(handle grpc.StreamHandler) grpc.StreamHandler {
	return func(server any, stream grpc.ServerStream) error {
		if err := ConnOf(stream.Context()).checkUnsent(); err != nil {
			return err
		}
		return handle(server, countedStream{stream, s, make(chan struct{}, unsentPerStream)})
	}
}

type countedStream struct {
	grpc.ServerStream
	server *Server
	unsent chan struct{}
}

func (s countedStream) SendMsg(message any) error {
	if _, plain := message.(proto.Message); !plain {
		return s.ServerStream.SendMsg(message)
	}
	select {
	case s.unsent <- struct{}{}:
	case <-s.Context().Done():
		return status.FromContextError(s.Context().Err()).Err()
	}
	counted := s.server.countUnsent(s.Context(), message).(Watched)
	freed := counted.Freed
	counted.Freed = func() {
		freed()
		<-s.unsent
	}
	return s.ServerStream.SendMsg(counted)
}
