// Package sockettest gives tests servers that work on the simulated network as on the real one.
package sockettest

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/network/socket"
)

// NewServer is httptest.NewServer on socket.Listen.
func NewServer(t testing.TB, handler http.Handler) *httptest.Server {
	listener, err := socket.Listen("127.0.0.1:0")
	require.NoError(t, err)
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	return server
}
