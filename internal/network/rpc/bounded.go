package rpc

import (
	"context"
	"io"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/protocol"
)

// RegisterService adds a service, whose requests are held to Options.RequestBytes before they are read.
// Its calls and answers are charged to their connections.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, impl any) {
	bounded := *desc
	bounded.Methods, bounded.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i, method := range desc.Methods {
		if limit := s.requestBytes(desc, method.MethodName); limit > 0 {
			bound := newBound(limit)
			bounded.Methods[i].Handler = func(server any, ctx context.Context, _ func(any) error, next grpc.UnaryServerInterceptor) (any, error) {
				ctx, end := context.WithCancel(ctx)
				defer end()
				return method.Handler(server, ctx, func(into any) error {
					return bound.receive(ctx, into, func(large Unread) ([]byte, error) { return s.readInTurn(ctx, large) })
				}, next)
			}
		}
		bounded.Methods[i].Handler = s.chargingCall(fullName(desc, method.MethodName), bounded.Methods[i].Handler)
	}
	for i, stream := range desc.Streams {
		if method := fullName(desc, stream.StreamName); protocol.IsOrder(method) {
			stream.Handler = s.checkingOrders(stream.Handler)
			bounded.Streams[i] = stream
		}
		if limit := s.requestBytes(desc, stream.StreamName); limit > 0 {
			bound := newBound(limit)
			bounded.Streams[i].Handler = func(server any, in grpc.ServerStream) error {
				return stream.Handler(server, &boundedStream{ServerStream: in, server: s, bound: bound})
			}
		}
		bounded.Streams[i].Handler = s.chargingStream(fullName(desc, stream.StreamName), bounded.Streams[i].Handler)
	}
	s.Server.RegisterService(&bounded, impl)
}

func (s *Server) requestBytes(desc *grpc.ServiceDesc, method string) int {
	if s.limitOf == nil {
		return 0
	}
	return s.limitOf(fullName(desc, method))
}

func fullName(desc *grpc.ServiceDesc, method string) string {
	return "/" + desc.ServiceName + "/" + method
}

// readInTurn lets one call at a time have a large request, which may take far more memory once it is decoded.
func (s *Server) readInTurn(ctx context.Context, request Unread) ([]byte, error) {
	select {
	case s.largeCall <- struct{}{}:
		context.AfterFunc(ctx, func() { <-s.largeCall })
		return request.Read(ctx, keepaliveTimeout, func(int) {})
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// boundedStream needs a turn only for its first message, since its handler asks for more only when it has room for them.
type boundedStream struct {
	grpc.ServerStream
	server *Server
	bound  bound
	// done gives back what the last message holds, which is taken to be in use until it is answered or the next is asked for.
	done atomic.Pointer[context.CancelFunc]
}

func (s *boundedStream) SendMsg(message any) error {
	if done := s.done.Load(); done != nil {
		(*done)()
	}
	return s.ServerStream.SendMsg(message)
}

func (s *boundedStream) RecvMsg(into any) error {
	readLarge := Unread.ReadSmall
	inUse, done := context.WithCancel(s.Context())
	if last := s.done.Swap(&done); last != nil {
		(*last)()
	} else {
		turn, decoded := context.WithCancel(s.Context())
		defer decoded()
		readLarge = func(large Unread) ([]byte, error) { return s.server.readInTurn(turn, large) }
	}
	err := s.bound.receive(inUse, into, readLarge)
	if err == errNoRequest { //nolint:errorlint // Errors of one code are alike to errors.Is.
		return io.EOF
	}
	return err
}

// A request of empty items takes 40 times its size once it is decoded. So a method that needs only small ones, as
// those do that are open to the most callers, may have inUseBytes of such as are over tinyBytes.
const tinyBytes, inUseBytes = 512, 1 << 20

var errManyRequests = api.Errorf(api.Code_OVERLOADED, "the node has no room for another such request; try again")

// bound is what one method's requests may take.
type bound struct {
	limit int
	inUse *semaphore.Weighted
}

func newBound(limit int) bound { return bound{limit, semaphore.NewWeighted(inUseBytes)} }

// receive decodes the next request, which is in use until ctx ends.
func (b bound) receive(ctx context.Context, into any, readLarge func(Unread) ([]byte, error)) error {
	request, err := NextRequest(ctx)
	if err != nil {
		return err
	}
	read := Unread.ReadSmall
	if request.Size > b.limit {
		return overLimit(request.Size, b.limit)
	} else if request.Size > UnreadBytes {
		read = readLarge
	}
	data, err := read(request)
	if err != nil {
		return classify(err)
	}
	if size := int64(len(data)); size > tinyBytes && b.limit <= UnreadBytes {
		if !b.inUse.TryAcquire(size) {
			return errManyRequests
		}
		context.AfterFunc(ctx, func() { b.inUse.Release(size) })
	}
	if upload, ok := into.(*api.RunImportRequest); ok {
		err = upload.UnmarshalVTUnsafe(data) // Its sender would wait while the rows were copied.
	} else {
		err = codec{}.Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, into)
	}
	if err != nil {
		return api.Errorf(api.Code_INVALID, "the request is not valid: %v", err)
	}
	return nil
}
