package rpc

import (
	"net"

	"github.com/tallowmere/waybill/internal/base/pace"
)

// pacedConn is read in gaps while it is busy. Each packet would otherwise wake gRPC's reader, and then each goroutine on the way to its answer.
// It goes below TLS, whose reads do not show whether the socket has more.
type pacedConn struct {
	net.Conn
	intake pace.Intake
	// taken has been read since the socket was last empty.
	taken int
	waits bool
}

func (c *pacedConn) Read(p []byte) (int, error) {
	if c.waits {
		c.intake.Wait()
	}
	n, err := c.Conn.Read(p)
	c.taken, c.waits = c.taken+n, false
	if n < len(p) {
		// A sender that has used much of its window may be waiting for more.
		c.taken, c.waits = 0, c.taken < UnreadBytes/2
	}
	return n, err
}

// Intake is told of the calls that cost less when they come together. A connection leaves gaps for no others' sake.
func (c *CallerConn) Intake() *pace.Intake { return c.intake }
