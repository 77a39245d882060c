package server

import (
	"errors"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/internal/network/rpc"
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
	*rpc.Listener
	// replaced is closed once the server gets no more connections.
	replaced chan struct{}
}

// show makes server take the new connections. A lobby's server is stopped by the front once it is
// replaced, and gracefully, since the call that initialised the node is still running on it.
func (f *front) show(server *rpc.Server, lobby bool) {
	d := &door{rpc.NewListener(f.listener.Addr()), make(chan struct{})}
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

func (f *front) dismiss(server *rpc.Server, d *door) {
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
			f.current.Load().Hand(conn)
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

// close waits for the servers. The listener, and any life's server, must be closed already.
func (f *front) close() {
	close(f.closing)
	f.wg.Wait()
}
