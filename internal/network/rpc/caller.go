package rpc

import (
	"context"
	"net"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/peer"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/account"
)

// CallerConn is a server's end of a gRPC connection.
type CallerConn struct {
	net.Conn
	retired *atomic.Bool
	account *account.Account
	intake  *pace.Intake
	// unread is its first bytes, which are read a second time.
	unread  []byte
	dropped dropped
	open    context.Context
	close   context.CancelFunc

	mu sync.Mutex
	// ended has the calls whose status may have yet to be written.
	ended []*account.Hold
}

func newCallerConn(conn net.Conn, a *account.Account, unread []byte) *CallerConn {
	c := &CallerConn{Conn: conn, account: a, unread: unread}
	c.open, c.close = context.WithCancel(context.Background())
	return c
}

// ConnOf returns the connection of a handler's call.
func ConnOf(ctx context.Context) *CallerConn {
	caller, _ := peer.FromContext(ctx)
	return caller.LocalAddr.(connAddr).conn
}

// Retired reports whether the caller has been asked to make a new connection, because of a certificate.
func (c *CallerConn) Retired() bool { return c.retired != nil && c.retired.Load() }

// connAddr is all of a connection that gRPC passes on to its handlers.
type connAddr struct {
	net.Addr
	conn *CallerConn
}

// LocalAddr implements net.Conn.
func (c *CallerConn) LocalAddr() net.Addr { return connAddr{c.Conn.LocalAddr(), c} }

func (c *CallerConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// end keeps a call charged until the next write has ended. gRPC keeps its headers until it has written its status.
func (c *CallerConn) end(ctx context.Context, call *account.Hold) {
	if ctx.Err() != nil {
		call.Release()
		return
	}
	call.Send(call.Bytes())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended = append(c.ended, call)
}

func (c *CallerConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	ended := c.ended
	c.ended = nil
	c.mu.Unlock()
	n, err := c.Conn.Write(p)
	for _, call := range ended {
		call.Release()
	}
	return n, err
}

// Close implements net.Conn.
func (c *CallerConn) Close() error {
	c.close()
	return c.Conn.Close()
}

// AfterClose is [context.AfterFunc] for the connection's end.
func (c *CallerConn) AfterClose(f func()) (stop func() bool) { return context.AfterFunc(c.open, f) }
