package rpc

import "net"

// goAwayFrame is HTTP/2's GOAWAY with the highest stream number and no error: calls that have begun go on, and further
// ones take a new connection (RFC 9113, section 6.8).
const goAwayFrame = "\x00\x00\x08\x07\x00\x00\x00\x00\x00" + "\x7f\xff\xff\xff" + "\x00\x00\x00\x00"

// An HTTP/2 frame has a header of this size, whose first three bytes are its payload's.
const http2HeaderBytes = 9

// partingConn is a server's HTTP/2 connection that can send its caller away between two frames. gRPC does that only for all of a server's connections at once.
type partingConn struct {
	net.Conn
	// writing has a token during a write, and guards the rest. Simulated time would stand still while a mutex was waited for.
	writing chan struct{}
	// header is as much of the present frame's as has been written. Once that is whole, payload is what has yet to follow.
	header  []byte
	payload int
	// The first frame must be the server's settings.
	begun, due bool
}

func newPartingConn(conn net.Conn) *partingConn {
	return &partingConn{Conn: conn, writing: make(chan struct{}, 1)}
}

func (c *partingConn) Write(p []byte) (int, error) {
	c.writing <- struct{}{}
	defer func() { <-c.writing }()
	n, err := c.Conn.Write(p)
	c.follow(p[:n])
	c.partIfDue()
	return n, err
}

func (c *partingConn) goAway() {
	c.writing <- struct{}{}
	defer func() { <-c.writing }()
	c.due = true
	c.partIfDue()
}

func (c *partingConn) partIfDue() {
	if c.due && c.begun && len(c.header) == 0 && c.payload == 0 {
		c.due = false
		_, _ = c.Conn.Write([]byte(goAwayFrame)) // gRPC's next write fails in the same way.
	}
}

func (c *partingConn) follow(written []byte) {
	for len(written) > 0 {
		ofPayload := min(c.payload, len(written))
		c.payload, written = c.payload-ofPayload, written[ofPayload:]
		ofHeader := min(http2HeaderBytes-len(c.header), len(written))
		c.header, written = append(c.header, written[:ofHeader]...), written[ofHeader:]
		if h := c.header; len(h) == http2HeaderBytes {
			c.header, c.payload, c.begun = h[:0], int(h[0])<<16|int(h[1])<<8|int(h[2]), true
		}
	}
}
