package sim

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
)

// throttledConn receives 512 KiB a second, and counts the bytes.
type throttledConn struct {
	net.Conn
	received *atomic.Int64
}

func (c throttledConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 4<<10)])
	c.received.Add(int64(n))
	time.Sleep(time.Duration(n) * time.Second / (512 << 10))
	return n, err
}

// copiesOfQueuedAnswers gets values five times as fast as their link carries them, and calls meanwhile once all are
// asked for. It returns the bytes received for each byte of the values.
func (s stage) copiesOfQueuedAnswers(meanwhile func()) float64 {
	const gets, size = 120, 25 << 10
	s.spread("k")
	for i := range gets {
		_, err := s.db.Put(s.within(patience), fmt.Append(nil, "k", i), make([]byte, size))
		require.NoError(s.t, err)
	}
	var received atomic.Int64
	socket, ctx := s.network.open("throttled"), s.within(patience)
	db, err := waybill.Open(ctx, s.endpoints(), waybill.WithDialer(func(ctx context.Context, to string) (net.Conn, error) {
		c, err := socket.dial(ctx, to)
		return throttledConn{c, &received}, err
	}))
	require.NoError(s.t, err)
	defer db.Close()
	var calls errgroup.Group
	for i := range gets {
		time.Sleep(10 * time.Millisecond)
		calls.Go(func() error {
			_, err := db.Get(ctx, fmt.Append(nil, "k", i))
			return err
		})
	}
	meanwhile()
	require.NoError(s.t, calls.Wait())
	time.Sleep(10 * time.Second) // Answers that were given up still arrive.
	copies := float64(received.Load()) / (gets * size)
	s.t.Log("copies:", copies)
	return copies
}

func TestQueuedAnswersCrossASlowLinkOnce(t *testing.T) {
	onStage(t, 3, func(s stage) { require.InDelta(s.t, 1, s.copiesOfQueuedAnswers(func() {}), 0.05) })
}

// Bug 1931.
func TestQueuedAnswersCrossASlowLinkOnceThoughTheirLeaseMoves(t *testing.T) {
	onStage(t, 3, func(s stage) {
		move := func() { require.NoError(s.t, s.db.TransferLease(s.within(patience), []byte("k"), 2)) }
		require.Less(s.t, s.copiesOfQueuedAnswers(move), 1.05, "answers have come twice")
	})
}
