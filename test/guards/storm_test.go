//go:build linux

package guards

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// connect opens connections, and says nothing on them.
func connect(t *testing.T, address string, count int) (conns []net.Conn) {
	for range count {
		conn, err := net.Dial("tcp", address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		conns = append(conns, conn)
	}
	return conns
}

// As after a restart, the first caller is still at its handshake when a thousand more have connected.
func TestStormOfConnectionsDropsNoValidHandshake(t *testing.T) {
	c := startSecureCluster(t, 1)
	config := c.as(auth.Read)
	config.ServerName, config.NextProtos = "localhost", []string{"http/1.1"}
	conns := connect(t, c.Nodes[0].HTTP, 2*account.MaxStrangers)
	for _, i := range []int{len(conns) - 1, 0} {
		conn := tls.Client(conns[i], config)
		_, err := io.WriteString(conn, "GET /ready HTTP/1.1\r\nHost: localhost\r\n\r\n")
		require.NoError(t, err, "connection %d", i)
		resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err, "connection %d", i)
		require.NoError(t, resp.Body.Close())
	}
	config.NextProtos = []string{"h2"}
	conns = connect(t, c.Nodes[0].Address, 2*account.MaxStrangers)
	for _, i := range []int{len(conns) - 1, 0} {
		require.NoError(t, tls.Client(conns[i], config).Handshake(), "connection %d", i)
	}
}

func TestSilentConnectionsGiveWay(t *testing.T) {
	c := startSecureCluster(t, 1)
	oldest := connect(t, c.Nodes[0].HTTP, 2000)[0]
	require.NoError(t, oldest.SetReadDeadline(time.Now().Add(5*time.Second)))
	_, err := io.Copy(io.Discard, oldest)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}
