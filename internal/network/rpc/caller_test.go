package rpc

import (
	"context"
	"io"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/test/bubble"
)

func TestAnswerIsFreedOnceWhenItsConnectionEnds(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		end, _ := net.Pipe()
		conn, freed := newCallerConn(end, nil, nil), 0
		buffers, err := codec{}.Marshal(Watched{Message: &api.KeyValue{Value: make([]byte, 1<<20)}, Conn: conn, Freed: func() { freed++ }})
		require.NoError(t, err)
		require.NoError(t, conn.Close())
		synctest.Wait()
		require.Equal(t, 1, freed)
		buffers.Free()
		require.Equal(t, 1, freed)
	})
}

func TestAnswerThatGRPCDropsIsFreedWhileItsConnectionLasts(t *testing.T) {
	end, _ := net.Pipe()
	conn, freed := newCallerConn(end, nil, nil), map[string]int{}
	defer conn.Close()
	answer := func(name string) mem.BufferSlice {
		buffers, err := codec{}.Marshal(Watched{Message: &api.KeyValue{}, Conn: conn, Freed: func() { freed[name]++ }})
		require.NoError(t, err)
		return buffers
	}
	kept := answer("kept")
	answer("dropped")
	require.Eventually(t, func() bool {
		runtime.GC()
		conn.dropped.free()
		return len(freed) > 0
	}, time.Minute, time.Millisecond)
	require.Equal(t, map[string]int{"dropped": 1}, freed)
	kept.Free()
	require.Equal(t, map[string]int{"dropped": 1, "kept": 1}, freed)
}

// queueing is a stream that keeps all that is sent, as gRPC does with small messages.
type queueing struct {
	grpc.ServerStream
	ctx    context.Context
	queued chan mem.BufferSlice
}

func (q queueing) Context() context.Context { return q.ctx }

func (q queueing) SendMsg(message any) error {
	buffers, err := codec{}.Marshal(message)
	q.queued <- buffers
	return err
}

func TestStreamOfSmallMessagesWaitsForItsCaller(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		end, _ := net.Pipe()
		server, conn := NewServer(Options{Access: func(string) Access { return Access{Standing: account.Client} }}), newCallerConn(end, nil, nil)
		defer server.Stop()
		defer conn.Close()
		ctx, cancel := context.WithCancel(peer.NewContext(t.Context(), &peer.Peer{LocalAddr: conn.LocalAddr()}))
		q, ended := queueing{ctx: ctx, queued: make(chan mem.BufferSlice, 100)}, make(chan error)
		go func() {
			ended <- server.chargingStream("", func(_ any, stream grpc.ServerStream) (err error) {
				for i := 0; i < cap(q.queued) && err == nil; i++ {
					err = stream.SendMsg(&api.KeyValue{})
				}
				return err
			})(nil, q)
		}()
		for range 2 {
			synctest.Wait()
			require.Len(t, q.queued, unsentPerStream)
			(<-q.queued).Free()
		}
		synctest.Wait()
		cancel()
		require.Error(t, <-ended)
	})
}

type failingReader struct {
	messageReader
	err error
}

func (r failingReader) Read(int) (mem.BufferSlice, error) { return nil, r.err }

func TestOnlyARequestThatEndsEarlyIsInvalid(t *testing.T) {
	for cause, code := range map[error]api.Code{
		status.FromContextError(context.DeadlineExceeded).Err(): api.Code_UNAVAILABLE,
		status.FromContextError(context.Canceled).Err():         api.Code_UNAVAILABLE,
		io.ErrUnexpectedEOF: api.Code_INVALID,
		io.EOF:              api.Code_INVALID,
	} {
		_, err := Unread{Size: 1, stream: failingReader{err: cause}}.ReadSmall()
		require.True(t, api.HasCode(err, code), "%v gave %v", cause, err)
	}
}
