package auth

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// A certificate that has lapsed loses its connections within staleFiles, checkEvery and grace together, which is under 5 s.
const (
	checkEvery = time.Second
	// grace lets the calls end that are under way. Their caller may well have a new certificate for its next connection.
	grace = 2500 * time.Millisecond
)

// Conn is a connection below TLS, which lasts only as long as the certificates that were shown on it.
//
// It is first retired: its server then asks the caller to make further calls on a new connection, in whatever way the protocol has for that.
type Conn struct {
	net.Conn
	open, current context.Context
	close, retire context.CancelFunc
	// good is nil until the connection is watched.
	good atomic.Pointer[verdict]
}

// NewConn returns the connection to run a handshake on. The settings of [Certs.Server] accept only such a one, or one that embeds it.
func NewConn(raw net.Conn) *Conn {
	c := &Conn{Conn: raw}
	c.open, c.close = context.WithCancel(context.Background())
	c.current, c.retire = context.WithCancel(context.Background())
	return c
}

// Close implements net.Conn.
func (c *Conn) Close() error {
	c.close()
	return c.Conn.Close()
}

// AfterRetired has a function called, on its own goroutine, once the connection is retired.
func (c *Conn) AfterRetired(f func()) { context.AfterFunc(c.current, f) }

// standing is what becomes of a connection.
type standing int

const (
	sound standing = iota
	aging
	lapsed
	// revoked has no grace.
	revoked
)

// watched is a Conn, or embeds one.
type watched interface{ base() *Conn }

func (c *Conn) base() *Conn { return c }

// verdict says that a check which began at some time found the certificates good.
type verdict struct {
	check func() standing
	at    time.Time
}

func (c *Conn) watch(check func() standing) {
	c.good.Store(&verdict{check, time.Now()})
	c.checkLater()
}

func (c *Conn) checkLater() {
	time.AfterFunc(checkEvery, func() {
		if c.open.Err() != nil {
			return
		}
		switch c.judge() {
		case revoked:
			_ = c.Close()
		case lapsed:
			time.AfterFunc(grace, func() { _ = c.Close() })
		default:
			c.checkLater()
		}
	})
}

func (c *Conn) judge() standing {
	next := &verdict{c.good.Load().check, time.Now()}
	found := next.check()
	if found != sound {
		c.retire()
	}
	if found < lapsed {
		c.good.Store(next)
	}
	return found
}

// closeIfOverdue does what the timers should have done by now. They are late in a process that was paused, or is short of CPU.
func (c *Conn) closeIfOverdue() (closed bool) {
	if good := c.good.Load(); good == nil || time.Since(good.at) < checkEvery+grace || c.judge() < lapsed {
		return false
	}
	go func() { _ = c.Close() }() // A reactor's connection cannot be closed from within its own read.
	return true
}

// Read implements net.Conn.
func (c *Conn) Read(b []byte) (int, error) {
	n, err := c.Conn.Read(b)
	if n > 0 && c.closeIfOverdue() {
		return 0, net.ErrClosed
	}
	return n, err
}

// Write implements net.Conn.
func (c *Conn) Write(b []byte) (int, error) {
	if c.closeIfOverdue() {
		return 0, net.ErrClosed
	}
	return c.Conn.Write(b)
}

// WatchServer closes a caller's connection once the VerifyConnection of its settings no longer accepts the server.
func (c *Conn) WatchServer(config *tls.Config, state tls.ConnectionState) {
	if config.VerifyConnection == nil {
		return
	}
	c.watch(func() standing {
		if config.VerifyConnection(state) != nil {
			return lapsed
		}
		return sound
	})
}

// Dialer is as in package http.
type Dialer = func(ctx context.Context, network, address string) (net.Conn, error)

// TLSDialer returns a dialer that makes the handshake, and has the server watched. It is nil if config is.
func TLSDialer(dial Dialer, config *tls.Config) Dialer {
	if config == nil {
		return nil
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		raw, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		conn := NewConn(raw)
		secure := tls.Client(conn, config)
		if err := secure.HandshakeContext(ctx); err != nil {
			_ = conn.Close()
			return nil, err
		}
		conn.WatchServer(config, secure.ConnectionState())
		return secure, nil
	}
}

// Listen serves TLS on a listener.
func (c *Certs) Listen(plain net.Listener) net.Listener {
	return tls.NewListener(listener{plain}, c.Server())
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	raw, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return NewConn(raw), nil
}

type connKey struct{}

// CloseRetired has an HTTP server end a retired connection with its next answer. Its TLS connections must have NetConn, as a tls.Conn does.
func CloseRetired(server *http.Server) {
	next, outer := server.Handler, server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if outer != nil {
			ctx = outer(ctx, conn)
		}
		if secure, ok := conn.(interface{ NetConn() net.Conn }); ok {
			return context.WithValue(ctx, connKey{}, secure.NetConn())
		}
		return ctx
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if conn, ok := r.Context().Value(connKey{}).(*Conn); ok && conn.current.Err() != nil {
			w.Header().Set("Connection", "close")
		}
		next.ServeHTTP(w, r)
	})
}
