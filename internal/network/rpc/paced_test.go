package rpc

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestBusyConnectionWaitsOnlyAfterSmallMessages(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		conn := &pacedConn{Conn: near}
		go func() { _, _ = io.Copy(io.Discard, conn) }()
		timeToSend := func(messages, size int) time.Duration {
			began := time.Now()
			for range messages {
				_, err := far.Write(make([]byte, size))
				require.NoError(t, err)
			}
			return time.Since(began)
		}
		for range 10 {
			require.Zero(t, timeToSend(1000, 10), "no call has been counted")
			time.Sleep(10 * time.Millisecond)
		}
		for range 10 {
			conn.intake.Count(1000)
			timeToSend(1, 10)
			time.Sleep(10 * time.Millisecond)
		}
		conn.intake.Count(10_000)
		require.Zero(t, timeToSend(10, UnreadBytes-1))
		require.Positive(t, timeToSend(2, 10))
		time.Sleep(time.Second)
	})
}
