package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/peer"
)

// CallerConn is a server's end of a gRPC connection.
type CallerConn struct {
	net.Conn
	raw net.Conn
	// unread is its first bytes, which are read a second time.
	unread []byte
	// unsent is the size of the answers that wait for it.
	unsent       atomic.Int64
	refusedSince atomic.Pointer[time.Time]
	dropped      dropped
	written      atomic.Int64
	open         context.Context
	close        context.CancelFunc
}

func newCallerConn(conn, raw net.Conn, unread []byte, closed func()) *CallerConn {
	c := &CallerConn{Conn: conn, raw: raw, unread: unread}
	c.open, c.close = context.WithCancel(context.Background())
	c.AfterClose(closed)
	return c
}

// ConnOf returns the connection of a handler's call.
func ConnOf(ctx context.Context) *CallerConn {
	caller, _ := peer.FromContext(ctx)
	return caller.LocalAddr.(connAddr).conn
}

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

func (c *CallerConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.written.Add(int64(n))
	return n, err
}

// Close implements net.Conn.
func (c *CallerConn) Close() error {
	c.close()
	return c.Conn.Close()
}

// HangUp ends the connection without waiting for the caller.
func (c *CallerConn) HangUp() { _ = c.raw.Close() }

// Written returns how many bytes the caller has been sent.
func (c *CallerConn) Written() int64 { return c.written.Load() }

// AfterClose is [context.AfterFunc] for the connection's end.
func (c *CallerConn) AfterClose(f func()) (stop func() bool) { return context.AfterFunc(c.open, f) }
