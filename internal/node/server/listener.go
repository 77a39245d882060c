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

// sharedListener hands one listener's connections to one gRPC server after another, since a server's services
// are fixed and each incarnation has its own.
type sharedListener struct {
	listener net.Listener
	log      *slog.Logger
	current  atomic.Pointer[serverListener]
	closing  chan struct{}
	wg       sync.WaitGroup
}

func newSharedListener(listener net.Listener, log *slog.Logger) *sharedListener {
	return &sharedListener{listener: listener, log: log, closing: make(chan struct{})}
}

// serverListener is the listener that one server sees.
type serverListener struct {
	*rpc.Listener
	// replaced is closed once the server gets no more connections.
	replaced chan struct{}
}

// handTo makes server take the new connections. A joining node's server is stopped once it is
// replaced, and gracefully, since the call that initialised the node is still running on it.
func (s *sharedListener) handTo(server *rpc.Server, joining bool) {
	d := &serverListener{rpc.NewListener(s.listener.Addr()), make(chan struct{})}
	s.wg.Go(func() { _ = server.Serve(d) }) // Its listener fails only by closing.
	if joining {
		s.wg.Go(func() { s.dismiss(server, d) })
	}
	if old := s.current.Swap(d); old != nil {
		close(old.replaced)
	} else {
		s.wg.Go(s.accept)
	}
}

func (s *sharedListener) dismiss(server *rpc.Server, d *serverListener) {
	select {
	case <-d.replaced:
		s.wg.Go(server.GracefulStop)
		<-s.closing
	case <-s.closing:
	}
	server.Stop()
}

func (s *sharedListener) accept() {
	for {
		conn, err := s.listener.Accept()
		if err == nil {
			s.current.Load().Hand(conn)
			continue
		}
		if !errors.Is(err, net.ErrClosed) {
			s.log.Warn("cannot accept a connection", "error", err)
		}
		select {
		case <-s.closing:
			return
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// close waits for the servers. The listener, and any incarnation's server, must be closed already.
func (s *sharedListener) close() {
	close(s.closing)
	s.wg.Wait()
}
