package servertest

import (
	"net"
	"sync"
	"sync/atomic"
)

// port keeps a node's address across its restarts, so that no other test can take it meanwhile.
// While the node is down, connections are closed as they arrive.
type port struct {
	listener net.Listener
	current  atomic.Pointer[tenant]
	wg       sync.WaitGroup
}

// tenant is the listener that one run of the node sees.
type tenant struct {
	net.Listener
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newPort(listener net.Listener) *port {
	p := &port{listener: listener}
	p.open().Close()
	p.wg.Go(p.accept)
	return p
}

func (p *port) open() net.Listener {
	t := &tenant{Listener: p.listener, conns: make(chan net.Conn), closed: make(chan struct{})}
	p.current.Store(t)
	return t
}

func (p *port) accept() {
	for {
		conn, err := p.listener.Accept()
		if err != nil {
			return
		}
		t := p.current.Load()
		select {
		case t.conns <- conn:
		case <-t.closed:
			conn.Close()
		}
	}
}

func (p *port) close() {
	p.listener.Close()
	p.current.Load().Close()
	p.wg.Wait()
}

func (t *tenant) Accept() (net.Conn, error) {
	select {
	case conn := <-t.conns:
		return conn, nil
	case <-t.closed:
		return nil, net.ErrClosed
	}
}

func (t *tenant) Close() error {
	t.once.Do(func() { close(t.closed) })
	return nil
}
