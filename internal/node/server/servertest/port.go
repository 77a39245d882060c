package servertest

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/network/socket"
)

// port keeps a node's address across its restarts, so that no other test can take it meanwhile.
// While the node is down, connections are closed as they arrive.
type port struct {
	listener net.Listener
	current  atomic.Pointer[rpc.Listener]
	wg       sync.WaitGroup
}

func newPort(listener net.Listener) *port {
	p := &port{listener: listener}
	p.replace().Close()
	p.wg.Go(p.accept)
	return p
}

// open first has the connections closed that still wait to be accepted, as the kernel would for a process that has ended.
// They would bring the new node calls from nodes that have stopped since. The queue is in order, so one more marks its end.
func (p *port) open() net.Listener {
	p.current.Load().Close()
	if last, err := socket.Dial(context.Background(), p.listener.Addr().String()); err == nil {
		_, _ = io.Copy(io.Discard, last)
		last.Close()
	}
	return p.replace()
}

func (p *port) replace() net.Listener {
	t := rpc.NewListener(p.listener.Addr())
	p.current.Store(t)
	return t
}

func (p *port) accept() {
	for {
		conn, err := p.listener.Accept()
		if err != nil {
			return
		}
		p.current.Load().Hand(conn)
	}
}

func (p *port) close() {
	p.listener.Close()
	p.current.Load().Close()
	p.wg.Wait()
}
