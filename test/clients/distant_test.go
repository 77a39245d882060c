//go:build clients

package clients

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/gateway"
)

// farDelay is as long as a router waits without taking a node for silent, less a margin.
const farDelay = 230 * time.Millisecond

// distant returns the endpoints for a scene of a bug that took millions of rows, or half a minute, to show over HTTP.
// A client of HTTP gets a gateway whose requests for the keys under "far" reach their holders late, so that
// fewer rows last as long, on any machine. lockTime stands in for the 30 s that a node gives a call for locks.
func (s *stage) distant(lockTime time.Duration) []string {
	if !s.driver.http || s.near {
		return s.net.endpoints
	}
	router, err := route.Open(s.Context(), s.cluster.Endpoints, rpc.Options{Dial: func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return &lateConn{Conn: conn, far: s.key("far")}, nil
	}})
	require.NoError(s, err)
	s.Cleanup(router.Close)
	handler := gateway.Handler(kv.New(router), admission.NewController(admission.Cost{}), gateway.Local{})
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/lock" {
			ctx, cancel := context.WithTimeout(r.Context(), lockTime)
			defer cancel()
			r = r.WithContext(ctx)
		}
		w.Header().Set("Waybill-Cluster", router.Cluster())
		handler.ServeHTTP(w, r)
	}))
	s.Cleanup(server.Close)
	return []string{server.Listener.Addr().String()}
}

// lateConn delays the writes that name a far key, and keeps all in order.
type lateConn struct {
	net.Conn
	far  []byte
	last atomic.Pointer[chan struct{}]
}

func (c *lateConn) Write(data []byte) (int, error) {
	data, delivered := bytes.Clone(data), make(chan struct{})
	before := c.last.Swap(&delivered)
	var delay time.Duration
	if bytes.Contains(data, c.far) {
		delay = farDelay
	}
	time.AfterFunc(delay, func() {
		defer close(delivered)
		if before != nil {
			<-*before
		}
		_, _ = c.Conn.Write(data) // The reader sees the end.
	})
	return len(data), nil
}
