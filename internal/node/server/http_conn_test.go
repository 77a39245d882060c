package server

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/network/account"
)

// serveEcho returns the address of a listener whose requests are answered once their bodies have come.
func serveEcho(t *testing.T, config *tls.Config) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &http.Server{ConnState: watchConn, ConnContext: withAccount, Handler: charged(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) }))}
	go server.Serve(httpListener{listener, config, account.NewBook(account.Limits{}, nil), nil}) //nolint:errcheck // It ends with Close.
	t.Cleanup(func() { server.Close() })
	return listener.Addr().String()
}

func statusOf(t *testing.T, conn net.Conn, request string) int {
	require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, err := io.WriteString(conn, request)
	require.NoError(t, err)
	resp, err := http.ReadResponse(bufio.NewReader(conn), nil)
	require.NoError(t, err)
	defer resp.Body.Close()
	return resp.StatusCode
}

func TestRequestOfManyHeadersIsRefusedBeforeItEnds(t *testing.T) {
	secure := httptest.NewTLSServer(nil)
	defer secure.Close()
	head := func(headers, body int) string {
		return fmt.Sprintf("POST / HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n%s", body, strings.Repeat("A:\r\n", headers-2))
	}
	for _, config := range []*tls.Config{nil, secure.TLS} {
		address := serveEcho(t, config)
		for _, unfinished := range []string{head(500, 9), head(500, 9) + "\r\n{"} {
			conn, err := net.Dial("tcp", address)
			require.NoError(t, err)
			defer conn.Close()
			if config != nil {
				conn = tls.Client(conn, &tls.Config{RootCAs: secure.Client().Transport.(*http.Transport).TLSClientConfig.RootCAs, ServerName: "127.0.0.1"})
			}
			for range 3 {
				require.Equal(t, http.StatusOK, statusOf(t, conn, head(account.MaxHeaders, 9000)+"\r\n"+strings.Repeat("\n", 9000)), "a body's lines do not count")
			}
			require.Equal(t, http.StatusRequestHeaderFieldsTooLarge, statusOf(t, conn, unfinished))
		}
	}
	plain, err := net.Dial("tcp", serveEcho(t, secure.TLS))
	require.NoError(t, err)
	defer plain.Close()
	require.Equal(t, http.StatusBadRequest, statusOf(t, plain, "GET / HTTP/1.1\r\n\r\n"), "a caller that forgot TLS is told")
}
