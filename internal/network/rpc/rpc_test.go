package rpc_test

import (
	"context"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

type service struct {
	wire.UnimplementedRoutingServer
}

func (service) Follow(_ context.Context, req *wire.FollowRequest) (*wire.FollowResponse, error) {
	if len(req.Resume) == 0 {
		return nil, fmt.Errorf("looking up: %w", api.Errorf(api.Code_SPAN_BUSY, "busy"))
	}
	return &wire.FollowResponse{Routes: req.Resume}, nil
}

func start(t *testing.T) (*rpc.Server, *grpc.ClientConn, string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := rpc.NewServer(rpc.Options{})
	wire.RegisterRoutingServer(server, service{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	conn, err := rpc.Dial(listener.Addr().String(), rpc.Options{})
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return server, conn, listener.Addr().String()
}

func requireError(t *testing.T, code api.Code, err error) {
	t.Helper()
	var classified *api.Error
	require.ErrorAs(t, err, &classified)
	require.Equal(t, code, classified.Code)
}

func TestErrorsKeepTheirCodes(t *testing.T) {
	server, conn, _ := start(t)
	client := wire.NewRoutingClient(conn)
	_, err := client.Follow(t.Context(), &wire.FollowRequest{})
	requireError(t, api.Code_SPAN_BUSY, err)
	require.EqualError(t, err, "looking up: busy")

	server.Stop()
	_, err = client.Follow(t.Context(), &wire.FollowRequest{})
	requireError(t, api.Code_UNAVAILABLE, err)
}

func TestLargestTransactionFitsAMessage(t *testing.T) {
	_, conn, _ := start(t)
	resp, err := wire.NewRoutingClient(conn).Follow(t.Context(), &wire.FollowRequest{Resume: make([]byte, api.MaxTxnBytes)})
	require.NoError(t, err)
	require.Equal(t, api.MaxTxnBytes, len(resp.Routes))
}

func TestPlainGRPCClientIsUnderstood(t *testing.T) {
	_, _, address := start(t)
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "waybill-protocol", fmt.Sprintf("%d-%[1]d", protocol.Newest))
	resp, err := wire.NewRoutingClient(conn).Follow(ctx, &wire.FollowRequest{Resume: []byte("k")})
	require.NoError(t, err)
	require.Equal(t, []byte("k"), resp.Routes)
}
