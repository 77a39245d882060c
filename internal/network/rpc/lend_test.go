package rpc_test

import (
	"bytes"
	"context"
	"math/rand/v2"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/reactor"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// splintering cuts each write anywhere, so that parts of frames and of TLS records arrive.
type splintering struct{ net.Conn }

func (c splintering) Write(p []byte) (int, error) {
	first, err := c.Conn.Write(p[:rand.N(len(p))])
	if err != nil {
		return first, err
	}
	time.Sleep(100 * time.Microsecond)
	rest, err := c.Conn.Write(p[first:])
	return first + rest, err
}

func frameWith(payload []byte) *rpc.Frame {
	f := rpc.NewFrame()
	f.Bytes = append(f.Bytes, payload...)
	return f
}

// echoOnReactor counts the frames that the reactor has taken.
func echoOnReactor(stream *rpc.Stream, taken *atomic.Int64) (err error) {
	for stream.Join(reactor.New()); err == nil; {
		whole := true
		stream.Lend(reactor.Requests, func(payload []byte) bool {
			taken.Add(1)
			whole, _ = stream.Offer(frameWith(payload)) // The next receive meets any failure.
			return whole
		})
		var payload []byte
		if !whole {
			err = stream.Drain()
		} else {
			payload, err = stream.RecvFrame()
			if err == nil {
				err = stream.SendFrame(frameWith(payload))
			}
		}
	}
	return err
}

func TestReactorTakesJustTheSmallFramesUnderTLSHoweverTheyAreCut(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, err := auth.Issue(dir, dir, auth.Subject{Name: "node", Role: auth.Node, Lifetime: time.Hour})
	require.NoError(t, err)
	certs, err := auth.Load(dir, auth.NodeName)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var taken atomic.Int64
	server := rpc.NewServer(rpc.Options{TLS: certs.Server()})
	server.Handle(rpc.ClientRequests, patience, func(s *rpc.Stream) error { return echoOnReactor(s, &taken) })
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	stream := open(t, rpc.ClientRequests, rpc.Options{TLS: certs.Client(), Dial: func(context.Context, string) (net.Conn, error) {
		conn, err := net.Dial("tcp", listener.Addr().String())
		return splintering{conn}, err
	}})

	const rounds, small = 30, 5
	sizes := []int{0, 1, 700, 9000, 16<<10 - 4, 16<<10 - 3, 300 << 10}
	payload := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, sizes[i%len(sizes)]) }
	go func() {
		for i := range rounds * len(sizes) {
			assert.NoError(t, stream.SendFrame(frameWith(payload(i))))
		}
	}()
	for i := range rounds * len(sizes) {
		got, err := stream.RecvFrame()
		require.NoError(t, err)
		require.True(t, bytes.Equal(payload(i), got), "frame %d", i)
	}
	require.EqualValues(t, rounds*small, taken.Load())
}
