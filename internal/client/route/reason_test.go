package route

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

type recoveringNode struct {
	wire.UnimplementedRoutingServer
}

func (recoveringNode) Nodes(context.Context, *wire.NodesRequest) (*wire.NodesResponse, error) {
	return nil, api.Errorf(api.Code_UNAVAILABLE, "the recovery waits for node 2")
}

func TestNodesOwnReasonIsShownBeforeALaterFailureToConnect(t *testing.T) {
	server, listener := rpc.NewServer(rpc.Options{}), rpc.NewListener(&net.TCPAddr{})
	wire.RegisterRoutingServer(server, recoveringNode{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	endpoints := []string{"survivor", "lost"}
	p, err := newPoll(endpoints, rpc.List{}, rpc.Options{Dial: func(_ context.Context, address string) (net.Conn, error) {
		if address == "lost" {
			return nil, errors.New("connection refused")
		}
		conn, far := net.Pipe()
		listener.Hand(far)
		return conn, nil
	}})
	require.NoError(t, err)
	p.endpoints = endpoints
	for _, endpoint := range endpoints {
		replies := make(chan memberList)
		go p.keepAsking(t.Context(), endpoint, replies)
		p.replies[endpoint] = <-replies
	}
	_, err = p.judge(t.Context())
	require.ErrorContains(t, err, "the recovery waits for node 2")
}
