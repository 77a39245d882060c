package server

import (
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
)

// front hands one listener's connections to one gRPC server after another, since a server's services
// are fixed and each life has its own.
type front struct {
	listener net.Listener
	log      *slog.Logger
	current  atomic.Pointer[door]
	closing  chan struct{}
	wg       sync.WaitGroup
}

func newFront(listener net.Listener, log *slog.Logger) *front {
	return &front{listener: listener, log: log, closing: make(chan struct{})}
}

// door is the listener that one server sees.
type door struct {
	address net.Addr
	conns   chan net.Conn
	// closed means that the server has stopped, and replaced that it gets no more connections.
	closed, replaced chan struct{}
	once             sync.Once
}

func (d *door) Addr() net.Addr { return d.address }

func (d *door) Accept() (net.Conn, error) {
	select {
	case conn := <-d.conns:
		return conn, nil
	case <-d.closed:
		return nil, net.ErrClosed
	}
}

func (d *door) Close() error {
	d.once.Do(func() { close(d.closed) })
	return nil
}

// show makes server take the new connections. A lobby's server is stopped by the front once it is
// replaced, and gracefully, since the call that initialised the node is still running on it.
func (f *front) show(server *grpc.Server, lobby bool) {
	d := &door{address: f.listener.Addr(), conns: make(chan net.Conn), closed: make(chan struct{}), replaced: make(chan struct{})}
	f.wg.Go(func() { _ = server.Serve(d) }) // A door fails only by closing.
	if lobby {
		f.wg.Go(func() { f.dismiss(server, d) })
	}
	if old := f.current.Swap(d); old != nil {
		close(old.replaced)
	} else {
		f.wg.Go(f.accept)
	}
}

func (f *front) dismiss(server *grpc.Server, d *door) {
	select {
	case <-d.replaced:
		f.wg.Go(server.GracefulStop)
		<-f.closing
	case <-f.closing:
	}
	server.Stop()
}

func (f *front) accept() {
	for {
		conn, err := f.listener.Accept()
		if err == nil {
			f.pass(conn)
			continue
		}
		if !errors.Is(err, net.ErrClosed) {
			f.log.Warn("cannot accept a connection", "error", err)
		}
		select {
		case <-f.closing:
			return
		case <-time.After(100 * time.Millisecond):
		}
	}
}

func (f *front) pass(conn net.Conn) {
	d := f.current.Load()
	select {
	case d.conns <- conn:
	case <-d.closed:
		conn.Close()
	}
}

// close waits for the servers. The listener, and any life's server, must be closed already.
func (f *front) close() {
	close(f.closing)
	f.wg.Wait()
}
