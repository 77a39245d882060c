package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// headTime is how long a caller has for its handshake, and for each request's headers.
const headTime = 10 * time.Second

// httpListener serves TLS, unless config is nil, over connections that each have an account.
type httpListener struct {
	net.Listener
	config   *tls.Config
	book     *account.Book
	reporter auth.Reporter
}

func (l httpListener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	own := l.book.Open(raw)
	if l.config == nil {
		own.Raise(account.Operator)
		return &httpConn{Conn: own, account: own}, nil
	}
	secure := tls.Server(auth.NewConn(own), l.config)
	return secureConn{&httpConn{Conn: secure, account: own}, secure, l.reporter}, nil
}

// httpConn refuses a request with too many headers while those are still coming.
type httpConn struct {
	net.Conn
	account *account.Account
	// active is set from the end of a request's headers to the end of its answer. lines counts those read at other times.
	active atomic.Bool
	lines  atomic.Int64
}

func (c *httpConn) Read(p []byte) (int, error) {
	if c.active.Load() {
		return c.Conn.Read(p)
	}
	// The server reads on only if all that it has had are the request's line and headers.
	if c.lines.Load() > 1+account.MaxHeaders {
		c.hangUp(c.Conn, "431 Request Header Fields Too Large", account.ErrManyHeaders.Message)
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
	secure   *tls.Conn
	reporter auth.Reporter
}

// NetConn returns the connection below TLS.
func (c secureConn) NetConn() net.Conn { return c.secure.NetConn() }

// ConnectionState makes the handshake. The server asks for it once, before it reads.
func (c secureConn) ConnectionState() tls.ConnectionState {
	_ = c.SetDeadline(time.Now().Add(headTime))
	err := c.secure.Handshake() // Reads fail in the same way.
	_ = c.SetDeadline(time.Time{})
	c.reporter.Handshake(err)
	if plain, ok := errors.AsType[tls.RecordHeaderError](err); ok && plain.Conn != nil {
		c.hangUp(plain.Conn, "400 Bad Request", "Client sent an HTTP request to an HTTPS server.")
	}
	state := c.secure.ConnectionState()
	if err == nil {
		c.account.SetName(auth.CallerOn(&state).Name)
		c.account.Raise(rpc.StandingOf(auth.RoleOn(&state)))
	}
	return state
}

// accepted is a connection of an httpListener.
type accepted interface{ plain() *httpConn }

func (c *httpConn) plain() *httpConn { return c }

// watchConn and withAccount are the hooks of a server on an httpListener.
func watchConn(conn net.Conn, state http.ConnState) { conn.(accepted).plain().enters(state) }

func withAccount(ctx context.Context, conn net.Conn) context.Context {
	return account.With(ctx, conn.(accepted).plain().account)
}

// charged puts each request on its account. That also refuses one whose too many headers ended before its connection could notice.
func charged(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		call, err := account.Of(r.Context()).OpenCall(r.Header)
		defer call.Release()
		switch {
		case api.HasCode(err, api.Code_INVALID):
			turnAway(w, http.StatusRequestHeaderFieldsTooLarge, err)
		case err != nil:
			turnAway(w, http.StatusTooManyRequests, err)
		default:
			next.ServeHTTP(w, r)
		}
	})
}

// turnAway refuses a request, and ends its connection.
func turnAway(w http.ResponseWriter, status int, err error) {
	conn := http.NewResponseController(w)
	_ = conn.SetReadDeadline(time.Now()) // The server would keep the headers while it waits for the body.
	_ = conn.SetWriteDeadline(time.Now().Add(time.Second))
	w.Header().Set("Connection", "close")
	refuse(w, status, err)
}
