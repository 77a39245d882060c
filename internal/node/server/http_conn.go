package server

import (
	"bytes"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const (
	// headTime is how long a caller has for its handshake, and for each request's headers.
	headTime = 10 * time.Second
	// Package http keeps about 100 bytes for each header, however short, so their size alone does not bound them.
	maxHeaders = 200
)

var errManyHeaders = api.Errorf(api.Code_INVALID, "the request has over %d headers, which is the limit", maxHeaders)

// httpListener serves TLS, unless config is nil, over connections that have come through an entrance.
type httpListener struct {
	net.Listener
	config   *tls.Config
	entrance rpc.Entrance
}

func (l httpListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	limitUnsent(raw)
	if l.config == nil {
		return &httpConn{Conn: raw}, nil
	}
	arrival := l.entrance.Enter(raw)
	secure := tls.Server(auth.NewConn(arrival), l.config)
	return secureConn{&httpConn{Conn: secure}, secure, arrival}, nil
}

// httpConn refuses a request with too many headers while those are still coming.
type httpConn struct {
	net.Conn
	// active is set from the end of a request's headers to the end of its answer. lines counts those read at other times.
	active atomic.Bool
	lines  atomic.Int64
}

func (c *httpConn) Read(p []byte) (int, error) {
	if c.active.Load() {
		return c.Conn.Read(p)
	}
	// The server reads on only if all that it has had are the request's line and headers.
	if c.lines.Load() > 1+maxHeaders {
		c.hangUp(c.Conn, "431 Request Header Fields Too Large", errManyHeaders.Message)
		return 0, io.EOF
	}
	n, err := c.Conn.Read(p)
	c.lines.Add(int64(bytes.Count(p[:n], []byte("\n"))))
	return n, err
}

// hangUp answers what never became a request.
func (c *httpConn) hangUp(to net.Conn, status, why string) {
	_ = to.SetWriteDeadline(time.Now().Add(time.Second))
	_, _ = fmt.Fprintf(to, "HTTP/1.0 %s\r\n\r\n%s\n", status, why) // The caller may have gone.
	_ = c.Close()
}

// CloseWrite lets the server end a connection without a reset that could take its last answer along.
func (c *httpConn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return nil
}

func (c *httpConn) enters(state http.ConnState) {
	c.active.Store(state == http.StateActive)
	c.lines.Store(0)
}

// secureConn is an httpConn above TLS.
type secureConn struct {
	*httpConn
	secure  *tls.Conn
	arrival *rpc.Arrival
}

// NetConn returns the connection below TLS.
func (c secureConn) NetConn() net.Conn { return c.secure.NetConn() }

// ConnectionState makes the handshake. The server asks for it once, before it reads.
func (c secureConn) ConnectionState() tls.ConnectionState {
	_ = c.SetDeadline(time.Now().Add(headTime))
	err := c.secure.Handshake() // Reads fail in the same way.
	_ = c.SetDeadline(time.Time{})
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		c.hangUp(plain.Conn, "400 Bad Request", "Client sent an HTTP request to an HTTPS server.")
	}
	return c.secure.ConnectionState()
}

func (c secureConn) enters(state http.ConnState) {
	c.httpConn.enters(state)
	if state == http.StateClosed {
		c.arrival.Leave()
	} else if state != http.StateNew {
		c.arrival.Shows(auth.RoleOn(new(c.secure.ConnectionState())))
	}
}

// watchConn is the hook of a server on an httpListener.
func watchConn(conn net.Conn, state http.ConnState) {
	conn.(interface{ enters(http.ConnState) }).enters(state)
}

// fewHeaders refuses a request whose too many headers ended before its connection could notice.
func fewHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		headers := 0
		for _, values := range r.Header {
			headers += len(values)
		}
		if headers <= maxHeaders {
			next.ServeHTTP(w, r)
			return
		}
		conn := http.NewResponseController(w)
		_ = conn.SetReadDeadline(time.Now()) // The server would keep them while it waits for the body.
		_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
		w.Header().Set("Connection", "close")
		refuse(w, http.StatusRequestHeaderFieldsTooLarge, errManyHeaders)
	})
}
