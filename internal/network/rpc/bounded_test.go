package rpc_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// busyFeed takes in a request, says so, and answers it when it is told to.
type busyFeed struct {
	wire.UnimplementedFeedServer
	got    chan error
	answer chan struct{}
}

func (f busyFeed) Idle(stream grpc.BidiStreamingServer[wire.IdleRequest, wire.IdleResponse]) error {
	_, err := stream.Recv()
	f.got <- err
	if err != nil {
		return err
	}
	select {
	case <-f.answer:
		_ = stream.Send(&wire.IdleResponse{})
	case <-stream.Context().Done():
	}
	<-stream.Context().Done()
	return nil
}

func startBusyFeed(t *testing.T, limit int, dial func(context.Context, string) (net.Conn, error)) (busyFeed, func(context.Context, int)) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	feed := busyFeed{got: make(chan error, 100), answer: make(chan struct{})}
	server := rpc.NewServer(rpc.Options{RequestBytes: func(string) int { return limit }})
	wire.RegisterFeedServer(server, feed)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return feed, func(ctx context.Context, bytes int) {
		conn, err := rpc.Dial(listener.Addr().String(), rpc.Options{Dial: dial})
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		stream, err := wire.NewFeedClient(conn).Idle(ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&wire.IdleRequest{Key: make([]byte, bytes)}))
	}
}

func TestOnlySoManyRequestsOfAMethodAreInUse(t *testing.T) {
	feed, send := startBusyFeed(t, rpc.UnreadBytes, nil)
	try := func(bytes int) error {
		send(t.Context(), bytes)
		return <-feed.got
	}
	for range 17 {
		require.NoError(t, try(60_000))
	}
	requireError(t, api.Code_OVERLOADED, try(60_000))
	require.NoError(t, try(500))
	close(feed.answer)
	require.Eventually(t, func() bool { return try(60_000) == nil }, time.Minute, 10*time.Millisecond, "an answered one is not in use")
}

// pausedConn stops for a while once it has written so many bytes.
type pausedConn struct {
	net.Conn
	left  int
	pause func()
}

func (c *pausedConn) Write(p []byte) (int, error) {
	if c.left -= len(p); c.left < 0 {
		c.pause()
	}
	return c.Conn.Write(p)
}

func TestLargeFirstMessagesOfStreamsTakeTurns(t *testing.T) {
	paused, resume := make(chan struct{}, 1000), make(chan struct{})
	feed, send := startBusyFeed(t, 4<<20, func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return &pausedConn{conn, 1 << 20, func() {
			paused <- struct{}{}
			<-resume
		}}, err
	})
	send(t.Context(), 2<<20)
	<-paused
	send(t.Context(), 200<<10)
	select {
	case err := <-feed.got:
		t.Error("the second was read beside the first", err)
	case <-time.After(200 * time.Millisecond):
		defer func() { require.NoError(t, <-feed.got) }()
	}
	close(resume)
	require.NoError(t, <-feed.got)
}
