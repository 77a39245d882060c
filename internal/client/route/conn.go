package route

import (
	"context"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// connTries is how often Conn waits for a link that is down, which comes to about half a second.
const connTries = 12

// Conn returns a connection to a store's node, for other gRPC services. It fails with UNAVAILABLE if
// the node does not answer soon. The connection outlives the node's restarts, and needs no closing.
// Calls on it fail if the node stays silent for some seconds.
func (r *Router) Conn(ctx context.Context, store wire.StoreID) (grpc.ClientConnInterface, error) {
	conn := nodeConn{r.link(store)}
	if _, err := conn.current(ctx); err != nil {
		return nil, err
	}
	return conn, nil
}

// AnyConn returns a connection, as Conn does, to a node that answers. It waits until one does.
func (r *Router) AnyConn(ctx context.Context) (grpc.ClientConnInterface, error) {
	return r.Round().Next(ctx)
}

// lazyConn is a session's gRPC connection. Most are never used, and even one that is idle has three goroutines.
type lazyConn struct {
	address string
	options rpc.Options

	mu     sync.Mutex
	conn   *grpc.ClientConn
	closed bool
}

func (c *lazyConn) get() (_ *grpc.ClientConn, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed {
		return nil, api.Errorf(api.Code_UNAVAILABLE, "the connection to %s has ended", c.address)
	}
	if c.conn == nil {
		c.conn, err = rpc.Dial(c.address, c.options)
	}
	return c.conn, err
}

func (c *lazyConn) idle() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.conn == nil || c.conn.GetState() == connectivity.Idle
}

func (c *lazyConn) close() {
	c.mu.Lock()
	conn := c.conn
	c.closed = true
	c.mu.Unlock()
	if conn != nil {
		_ = conn.Close()
	}
}

// nodeConn makes each call on the current connection to its link's store.
type nodeConn struct{ link *link }

func (c nodeConn) current(ctx context.Context) (*grpc.ClientConn, error) {
	for tries := 1; ; tries++ {
		s, err := c.link.router.link(c.link.store).await(ctx)
		if err == nil && s.use() {
			return s.conn.get()
		} else if err == nil {
			err = s.link.errorf("is being connected to again")
		}
		if tries == connTries || !Soon.Wait(ctx, tries) {
			return nil, err
		}
	}
}

func (c nodeConn) Invoke(ctx context.Context, method string, req, resp any, options ...grpc.CallOption) error {
	conn, err := c.current(ctx)
	if err != nil {
		return err
	}
	return conn.Invoke(ctx, method, req, resp, options...)
}

func (c nodeConn) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (grpc.ClientStream, error) {
	conn, err := c.current(ctx)
	if err != nil {
		return nil, err
	}
	return conn.NewStream(ctx, desc, method, options...)
}

// askAny makes one call to the routing service of some node, and gives up if that node falls silent. At try
// zero that is the same node as before, if it answers, since each one asked takes a connection.
func (r *Router) askAny(ctx context.Context, tries int, ask func(context.Context, wire.RoutingClient) error) (err error) {
	l := r.asked.Load()
	if l == nil || tries > 0 || l.up() == nil || r.shuns(l.store) {
		if l, err = r.anyLink(tries); err != nil {
			return err
		}
		if tries == 0 {
			r.asked.Store(l)
		}
	}
	return l.ask(ctx, ask)
}

func (l *link) ask(ctx context.Context, ask func(context.Context, wire.RoutingClient) error) error {
	s, err := l.await(ctx)
	if err != nil {
		return err
	}
	conn, err := s.conn.get()
	if err != nil {
		return err
	}
	ctx, release := s.watch(ctx)
	defer release()
	return ask(ctx, wire.NewRoutingClient(conn))
}
