package server

import (
	"log/slog"
	"net"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionsAreBoundedByTheHeapToo(t *testing.T) {
	before := debug.SetMemoryLimit(200 << 20)
	d := newDescriptors(slog.New(slog.DiscardHandler))
	debug.SetMemoryLimit(before)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()

	admitted := 0
	for d.admit(conn) {
		admitted++
	}
	require.Equal(t, min(2560, mostConnections()), admitted)
}
