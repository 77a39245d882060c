package sim

import (
	"bytes"
	"cmp"
	"io"
	"net"
	"os"
	"time"
)

// conn is one end of a connection. The network's lock guards it.
type conn struct {
	network *network
	path    path
	peer    *conn
	changed chan struct{}

	incoming []packet
	deadline time.Time
	err      error
}

// packet is one write or, if it has no data, the end of the stream.
type packet struct {
	data []byte
	due  time.Time
}

func newConn(n *network, p path) *conn {
	return &conn{network: n, path: p, changed: make(chan struct{}, 1)}
}

func (c *conn) wake() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *conn) fail(err error) {
	c.err, c.incoming = cmp.Or(c.err, err), nil
	c.wake()
}

func (c *conn) send(data []byte) {
	if c.peer.err != nil {
		return
	}
	n := c.network
	n.sentTo[c.path.to] += len(data)
	n.packets[c.path]++
	delay := n.distances[c.path] + n.latency/2 + time.Duration(n.dice.Int64N(int64(n.latency+n.delays[c.path])))
	c.peer.incoming = append(c.peer.incoming, packet{data, time.Now().Add(delay)})
	if len(c.peer.incoming) == 1 {
		c.peer.wake()
	}
}

func (c *conn) Write(data []byte) (int, error) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	if c.err != nil {
		return 0, c.err
	}
	if len(data) > 0 {
		c.send(bytes.Clone(data))
	}
	countWrite()
	return len(data), nil
}

func (c *conn) Read(buffer []byte) (int, error) {
	for {
		n, retry, err := c.take(buffer)
		if n > 0 || err != nil {
			return n, err
		}
		var due <-chan time.Time
		if !retry.IsZero() {
			due = time.After(time.Until(retry))
		}
		select {
		case <-c.changed:
		case <-due:
		}
	}
}

// take reads what has arrived, or else says when to look again.
func (c *conn) take(buffer []byte) (n int, retry time.Time, err error) {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	now := time.Now()
	switch {
	case c.err != nil:
		return 0, retry, c.err
	case !c.deadline.IsZero() && !now.Before(c.deadline):
		return 0, retry, os.ErrDeadlineExceeded
	case len(c.incoming) == 0 || c.network.blocks[c.peer.path] > 0:
		return 0, c.deadline, nil
	}
	first := &c.incoming[0]
	switch {
	case now.Before(first.due):
		return 0, first.due, nil
	case first.data == nil:
		return 0, retry, io.EOF
	}
	n = copy(buffer, first.data)
	if first.data = first.data[n:]; len(first.data) == 0 {
		c.incoming = c.incoming[1:]
	}
	return n, retry, nil
}

func (c *conn) Close() error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	if c.err == nil {
		c.fail(net.ErrClosed)
		c.send(nil)
	}
	return nil
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.network.mu.Lock()
	defer c.network.mu.Unlock()
	c.deadline = t
	c.wake()
	return nil
}

// A write never waits, so only reads have a deadline.
func (c *conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) SetDeadline(t time.Time) error    { return c.SetReadDeadline(t) }
func (c *conn) LocalAddr() net.Addr              { return c.path.from }
func (c *conn) RemoteAddr() net.Addr             { return c.path.to }
