package rpc

import (
	"bytes"
	"context"
	"io"
	"strings"

	"google.golang.org/grpc"
)

// grpcKinds lists the kinds of stream that go over gRPC, one frame to a message, for comparison.
const grpcKinds = ""

func overGRPC(kind Kind) bool { return strings.ContainsRune(grpcKinds, rune(kind)) }

type rawMessage []byte

func (m *rawMessage) SizeVT() int                                   { return len(*m) }
func (m *rawMessage) MarshalToSizedBufferVT(to []byte) (int, error) { return copy(to, *m), nil }
func (m *rawMessage) UnmarshalVT(data []byte) error {
	*m = append((*m)[:0], data...)
	return nil
}

type grpcPipe struct {
	stream interface {
		SendMsg(any) error
		RecvMsg(any) error
	}
	last   rawMessage
	unread bytes.Reader
}

func (p *grpcPipe) Write(data []byte) (int, error) {
	return len(data), p.stream.SendMsg((*rawMessage)(&data))
}

func (p *grpcPipe) Read(to []byte) (int, error) {
	if p.unread.Len() == 0 {
		if err := p.stream.RecvMsg(&p.last); err != nil {
			return 0, err
		}
		p.unread.Reset(p.last)
	}
	return p.unread.Read(to)
}

func openOverGRPC(ctx context.Context, addr string, kind Kind, o Options) (*Stream, error) {
	conn, err := Dial(addr, o)
	if err != nil {
		return nil, err
	}
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, "/waybill.Frames/"+string(kind))
	if err != nil {
		_ = conn.Close()
		return nil, err
	}
	return newStream(ctx, &grpcPipe{stream: stream}, conn), nil
}

func (s *Server) registerOverGRPC() {
	service := &grpc.ServiceDesc{ServiceName: "waybill.Frames"}
	for _, kind := range grpcKinds {
		serve := func(_ any, stream grpc.ServerStream) error {
			framed := newStream(stream.Context(), &grpcPipe{stream: stream}, io.NopCloser(nil))
			go s.serveStream(framed, streamVersion, Kind(kind))
			<-framed.ctx.Done()
			return nil
		}
		service.Streams = append(service.Streams, grpc.StreamDesc{StreamName: string(kind), Handler: serve, ServerStreams: true, ClientStreams: true})
	}
	s.RegisterService(service, nil)
}
