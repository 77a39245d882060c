package gateway_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/gateway"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

type countedConn struct {
	net.Conn
	sent *atomic.Int64
}

func (c countedConn) Write(p []byte) (int, error) {
	c.sent.Add(int64(len(p)))
	return c.Conn.Write(p)
}

func TestLargeGRPCRequestIsNotSentUntilThereIsRoom(t *testing.T) {
	t.Parallel()
	budget, server := admission.NewController(admission.Cost{}), rpc.NewServer(rpc.Options{})
	gateway.Register(server, servertest.Start(t, 1).KV(0), budget, gateway.Local{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go server.Serve(listener) //nolint:errcheck // It ends with Stop.
	defer server.Stop()
	var sent atomic.Int64
	client := stub(t, listener.Addr().String(), grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
		return countedConn{conn, &sent}, err
	}))

	full, answered := admission.Cost{Bytes: budget.Limit().Bytes}, make(chan error, 1)
	budget.Charge(admission.New, full)
	go func() {
		_, err := client.Txn(t.Context(), &api.TxnRequest{Writes: put("large", make([]byte, api.MaxValueBytes))})
		answered <- err
	}()
	require.Eventually(t, func() bool { return budget.Usage()[admission.New].Waiting == 1 }, time.Minute, time.Millisecond)
	_, err = client.Txn(t.Context(), &api.TxnRequest{Writes: put("small", nil)})
	require.NoError(t, err, "the connection's other calls go on")
	require.Never(t, func() bool { return sent.Load() > 2*rpc.UnreadBytes }, 200*time.Millisecond, 10*time.Millisecond)

	budget.Release(admission.New, full)
	require.NoError(t, <-answered)
	require.Zero(t, budget.Usage())
}
