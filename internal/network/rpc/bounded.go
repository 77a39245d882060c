package rpc

import (
	"context"
	"io"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/tallowmere/waybill/api"
)

// RegisterService adds a service, whose requests are held to Options.RequestBytes before they are read.
// What it has answered clients counts until that has been written.
func (s *Server) RegisterService(desc *grpc.ServiceDesc, impl any) {
	bounded := *desc
	bounded.Methods, bounded.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i, method := range desc.Methods {
		if limit := s.requestBytes(desc, method.MethodName); limit > 0 {
			bounded.Methods[i].Handler = func(server any, ctx context.Context, _ func(any) error, next grpc.UnaryServerInterceptor) (any, error) {
				ctx, end := context.WithCancel(ctx)
				defer end()
				return method.Handler(server, ctx, func(into any) error {
					return receive(ctx, limit, into, func(large Unread) ([]byte, error) { return s.readInTurn(ctx, large) })
				}, next)
			}
		}
		if s.isForClients(desc, method.MethodName) {
			bounded.Methods[i].Handler = s.countingCall(bounded.Methods[i].Handler)
		}
	}
	for i, stream := range desc.Streams {
		if limit := s.requestBytes(desc, stream.StreamName); limit > 0 {
			bounded.Streams[i].Handler = func(server any, in grpc.ServerStream) error { return stream.Handler(server, boundedStream{in, limit}) }
		}
		if s.isForClients(desc, stream.StreamName) {
			bounded.Streams[i].Handler = s.countingStream(bounded.Streams[i].Handler)
		}
	}
	s.Server.RegisterService(&bounded, impl)
}

func (s *Server) requestBytes(desc *grpc.ServiceDesc, method string) int {
	if s.limitOf == nil {
		return 0
	}
	return s.limitOf("/" + desc.ServiceName + "/" + method)
}

func (s *Server) isForClients(desc *grpc.ServiceDesc, method string) bool {
	return s.forClients != nil && s.forClients("/"+desc.ServiceName+"/"+method)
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

// boundedStream needs no turns, since its handler asks for a message only when it has room for one.
type boundedStream struct {
	grpc.ServerStream
	limit int
}

func (s boundedStream) RecvMsg(into any) error {
	err := receive(s.Context(), s.limit, into, Unread.ReadSmall)
	if err == errNoRequest { //nolint:errorlint // Errors of one code are alike to errors.Is.
		return io.EOF
	}
	return err
}

func receive(ctx context.Context, limit int, into any, readLarge func(Unread) ([]byte, error)) error {
	request, err := NextRequest(ctx)
	if err != nil {
		return err
	}
	read := Unread.ReadSmall
	if request.Size > limit {
		return overLimit(request.Size, limit)
	} else if request.Size > UnreadBytes {
		read = readLarge
	}
	data, err := read(request)
	if err != nil {
		return classify(err)
	}
	if err := (codec{}).Unmarshal(mem.BufferSlice{mem.SliceBuffer(data)}, into); err != nil {
		return api.Errorf(api.Code_INVALID, "the request is not valid: %v", err)
	}
	return nil
}
