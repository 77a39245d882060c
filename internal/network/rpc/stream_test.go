package rpc_test

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/test/bubble"
)

const patience = time.Minute

// echo returns each row, and fails at a deleted one.
func echo(stream *rpc.Stream) error {
	for {
		row := &wire.Row{}
		if err := stream.Recv(row); err != nil {
			return err
		}
		if row.Deleted {
			return api.Errorf(api.Code_SPAN_BUSY, "busy")
		}
		if from, _ := peer.FromContext(stream.Context()); from.AuthInfo != nil {
			row.Key = []byte(from.AuthInfo.AuthType())
		}
		if err := stream.Send(row); err != nil {
			return err
		}
	}
}

// startEcho serves in memory, and returns the options that reach it.
func startEcho(t *testing.T, config *tls.Config) (*rpc.Server, rpc.Options) {
	server, listener := rpc.NewServer(rpc.Options{TLS: config}), rpc.NewListener(&net.TCPAddr{})
	server.Handle(rpc.ClientRequests, patience, echo)
	wire.RegisterRoutingServer(server, service{})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return server, rpc.Options{Dial: func(context.Context, string) (net.Conn, error) {
		near, far := net.Pipe()
		listener.Hand(far)
		return near, nil
	}}
}

func open(t *testing.T, kind rpc.Kind, options rpc.Options) *rpc.Stream {
	stream, err := rpc.OpenStream(t.Context(), "example.com:1", kind, options)
	require.NoError(t, err)
	return stream
}

func roundTrip(t *testing.T, stream *rpc.Stream, value []byte) *wire.Row {
	row := &wire.Row{}
	require.NoError(t, stream.Send(&wire.Row{Value: value}))
	require.NoError(t, stream.Recv(row))
	return row
}

func TestStreamCarriesFramesOfAnySizeAndItsHandlersError(t *testing.T) {
	_, options := startEcho(t, nil)
	stream := open(t, rpc.ClientRequests, options)
	for _, size := range []int{0, 1, 16<<10 - 3, 16<<10 - 2, api.MaxTxnBytes, 2} {
		require.Len(t, roundTrip(t, stream, make([]byte, size)).Value, size)
	}
	require.NoError(t, stream.Send(&wire.Row{Deleted: true}))
	requireError(t, api.Code_SPAN_BUSY, stream.Recv(&wire.Row{}))
	require.ErrorContains(t, open(t, rpc.PeerMessages, options).Recv(&wire.Row{}), "not serving")
}

func TestStreamsAndGRPCShareAListenerAndItsTLS(t *testing.T) {
	dir := t.TempDir()
	_, err := auth.Issue(dir, dir, auth.Subject{Name: "node", Role: auth.Node, Lifetime: time.Hour})
	require.NoError(t, err)
	certs, err := auth.Load(dir, auth.NodeName)
	require.NoError(t, err)
	_, options := startEcho(t, certs.Server())
	options.TLS = certs.Client()
	require.Equal(t, credentials.TLSInfo{}.AuthType(), string(roundTrip(t, open(t, rpc.ClientRequests, options), nil).Key))

	conn, err := rpc.Dial("example.com:1", options)
	require.NoError(t, err)
	defer conn.Close()
	_, err = wire.NewRoutingClient(conn).Follow(t.Context(), &wire.FollowRequest{Resume: []byte("k")})
	require.NoError(t, err)
}

func TestUnknownVersionAndOversizedFrameAreRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		_, options := startEcho(t, nil)
		conn, err := options.Dial(t.Context(), "")
		require.NoError(t, err)
		_, err = conn.Write([]byte("WB\x63c\x63"))
		require.NoError(t, err)
		said, _ := io.ReadAll(conn)
		require.Contains(t, string(said), "protocol version 99")

		conn, err = options.Dial(t.Context(), "")
		require.NoError(t, err)
		_, err = conn.Write([]byte{'W', 'B', protocol.Newest, 'c', protocol.Oldest, 0x7f, 0xff, 0xff, 0xff})
		require.NoError(t, err)
		began := time.Now()
		_, _ = io.ReadAll(conn)
		require.Zero(t, time.Since(began), "the server does not wait for 2 GiB")
	})
}

func TestStreamEndsWhenSilentOrStopped(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		server, options := startEcho(t, nil)
		silent, talking := open(t, rpc.ClientRequests, options), open(t, rpc.ClientRequests, options)
		for range 5 {
			time.Sleep(patience * 3 / 4)
			roundTrip(t, talking, nil)
		}
		requireError(t, api.Code_UNAVAILABLE, silent.Recv(&wire.Row{}))
		_, err := options.Dial(t.Context(), "") // never says what it is
		require.NoError(t, err)
		began := time.Now()
		server.Stop()
		require.Zero(t, time.Since(began))
		requireError(t, api.Code_UNAVAILABLE, talking.Recv(&wire.Row{}))
	})
}
