package rpc

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
)

func classify(err error) error {
	if err == nil {
		return nil
	}
	return api.AsError(err)
}

// classifyUnlessEnd keeps the io.EOF with which a stream ends.
func classifyUnlessEnd(err error) error {
	if errors.Is(err, io.EOF) {
		return err
	}
	return classify(err)
}

func classifyHandler(ctx context.Context, req any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	resp, err := handle(ctx, req)
	return resp, classify(err)
}

func classifyStreamHandler(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
	return classify(handle(server, stream))
}

func classifyCall(ctx context.Context, method string, req, resp any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	return classify(invoke(ctx, method, req, resp, conn, options...))
}

func classifyStream(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	stream, err := open(ctx, desc, conn, method, options...)
	if err != nil {
		return nil, classify(err)
	}
	return classifiedStream{stream}, nil
}

type classifiedStream struct{ grpc.ClientStream }

func (s classifiedStream) SendMsg(m any) error { return classifyUnlessEnd(s.ClientStream.SendMsg(m)) }

func (s classifiedStream) RecvMsg(m any) error { return classifyUnlessEnd(s.ClientStream.RecvMsg(m)) }
