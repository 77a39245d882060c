// Package socket lets whichever goroutine is running use a connection, since none of them ever waits for it.
//
// A connection that belongs to a reader and a writer of its own is served only when Go gets round to those. In a busy process they
// queue behind everything else, and in a quiet one each costs the wake-up of a thread.
package socket

import (
	"bytes"
	"cmp"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
)

// ErrEmpty is the error of a Read that found nothing. It is temporary, so TLS keeps its state over it.
var ErrEmpty error = syscall.EAGAIN

// Conn is a connection whose writes never wait. Nor do its reads, from when Serve is called. It goes below TLS.
//
// Only the operating system's own TCP can be asked without waiting. Any other connection, such as a tunnel
// or a simulated one, is written by a goroutine as if it were always full, and read by Serve alone.
type Conn struct {
	net.Conn
	raw syscall.RawConn // nil unless the connection is the system's own

	reading sync.Mutex
	// take is what Serve was given. It runs under reading, while fd is open.
	take    func() error
	fd      uintptr
	readErr error

	writing sync.Mutex
	// unsent waits for a goroutine, which is there while congested is set.
	unsent    net.Buffers
	congested atomic.Bool
	drained   func()
}

// New takes a connection over.
func New(conn net.Conn) *Conn { return &Conn{Conn: conn, raw: rawOf(conn), drained: func() {}} }

// Serve calls take whenever bytes may have come, until that fails with another error than ErrEmpty, or the connection is closed.
// take must read until Read fails. No two calls of it overlap, and none follows Serve's return.
func (c *Conn) Serve(take func() error) error {
	if c.raw == nil {
		return take()
	}
	c.setTake(take)
	// No lock is held while this waits for the socket, or for its turn to run.
	err := c.raw.Read(func(fd uintptr) (failed bool) {
		c.reading.Lock()
		defer c.reading.Unlock()
		c.takeFrom(fd)
		return c.readErr != nil
	})
	c.setTake(nil)
	return cmp.Or(c.readErr, err)
}

func (c *Conn) setTake(take func() error) {
	c.reading.Lock()
	defer c.reading.Unlock()
	c.take = take
}

// Poll does Serve's work on the caller's goroutine, unless another is at it.
func (c *Conn) Poll() {
	if c.raw == nil || !c.reading.TryLock() {
		return
	}
	_ = c.raw.Control(c.takeFrom) // Serve reports a closed connection.
	failed := c.readErr != nil
	c.reading.Unlock()
	if failed {
		_ = c.Close() // Nothing else may come to wake Serve.
	}
}

func (c *Conn) takeFrom(fd uintptr) {
	if c.take == nil || c.readErr != nil {
		return
	}
	c.fd = fd
	if err := c.take(); !errors.Is(err, ErrEmpty) {
		c.readErr = err
	}
}

// Read waits for bytes only until Serve is called. From then on it is for Serve's function alone.
func (c *Conn) Read(p []byte) (int, error) {
	if c.take == nil || len(p) == 0 {
		return c.Conn.Read(p)
	}
	return read(c.fd, p)
}

// Write keeps what the system has no room for, however much, so callers must mind Congested. A failure closes the connection.
func (c *Conn) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	rest := p
	if c.raw != nil && !c.congested.Load() && len(p) > 0 {
		if err := c.raw.Control(func(fd uintptr) { rest = p[write(fd, p):] }); err != nil {
			return 0, err
		}
	}
	if len(rest) > 0 {
		c.unsent = append(c.unsent, bytes.Clone(rest))
		if !c.congested.Load() {
			c.congested.Store(true)
			go c.drain()
		}
	}
	return len(p), nil
}

// Congested reports whether earlier writes still wait for room.
func (c *Conn) Congested() bool { return c.congested.Load() }

// OnDrained has a function called whenever the connection ceases to be congested.
func (c *Conn) OnDrained(drained func()) {
	c.writing.Lock()
	defer c.writing.Unlock()
	c.drained = drained
}

func (c *Conn) drain() {
	for {
		c.writing.Lock()
		unsent, drained := c.unsent, c.drained
		c.unsent = nil
		c.congested.Store(len(unsent) > 0)
		c.writing.Unlock()
		if len(unsent) == 0 {
			drained()
			return
		}
		if _, err := unsent.WriteTo(c.Conn); err != nil {
			_ = c.Close() // Its reader reports that.
			return
		}
	}
}
