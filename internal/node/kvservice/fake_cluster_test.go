package kvservice_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/admission"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/client/route"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/kvservice"
	"github.com/tallowmere/waybill/test/bubble"
)

const (
	nodeCount = 6
	// client stands for the clients where a store's ID is expected.
	client      = 0
	maxInFlight = 256
	budgetBytes = 128 << 20
)

// cluster is real routers, servers and directories over fake stores, on simulated time.
type cluster struct {
	*ranges
	t     *testing.T
	nodes map[wire.StoreID]*node

	netMu   sync.Mutex
	stalled map[[2]wire.StoreID]chan struct{} // by dialler and listener; closed on healing
	// conns counts the open connections by dialler, and clientBytes what clients have read.
	conns       [nodeCount + 1]atomic.Int64
	clientBytes atomic.Int64
}

type node struct {
	store    *fakeStore
	router   *route.Router
	server   *kvservice.Server
	budget   *admission.Controller
	book     *account.Book
	listener *pipeListener
	kill     func()
	// fetched counts the pieces of blocks that it has been sent.
	fetched atomic.Int64
}

// fetch gives a block that never ends, a byte each second.
func (n *node) fetch(ctx context.Context, _ wire.StoreID, _ *wire.Fetch, take func([]byte) error) error {
	for pace.Sleep(ctx, time.Second) {
		n.fetched.Add(1)
		if err := take([]byte{0}); err != nil {
			return err
		}
	}
	return ctx.Err()
}

func simulate(t *testing.T, test func(*cluster), options ...func(*route.NodeConfig)) {
	bubble.Test(t, func(t *testing.T) {
		c := &cluster{ranges: newRanges(), t: t, nodes: map[wire.StoreID]*node{}, stalled: map[[2]wire.StoreID]chan struct{}{}}
		for _, id := range c.Stores() {
			c.nodes[id] = &node{store: &fakeStore{ranges: c.ranges, id: id, signal: make(chan struct{}, 1)}, listener: newPipeListener()}
		}
		for id, n := range c.nodes {
			config := route.NodeConfig{Cluster: "test", Self: id, Clock: hlc.NewClock(time.Now), Members: c, RPC: c.options(id)}
			for _, option := range options {
				option(&config)
			}
			n.router = route.NewNode(config)
			n.budget = admission.NewController(admission.Cost{Calls: maxInFlight, Bytes: budgetBytes, Rows: 100_000})
			n.server = kvservice.Start(kvservice.Config{Store: n.store, Router: n.router, Admission: n.budget, Fetch: n.fetch})
			n.book = account.NewBook(account.Limits{Bytes: budgetBytes}, nil)
			rpcServer := rpc.NewServer(rpc.Options{Book: n.book})
			n.server.Register(rpcServer)
			go func() { _ = rpcServer.Serve(n.listener) }()
			n.kill = sync.OnceFunc(func() {
				rpcServer.Stop()
				n.router.Close()
				n.server.Close()
			})
			t.Cleanup(n.kill)
		}
		test(c)
	})
}

func address(store wire.StoreID) string { return fmt.Sprint("node", store) }

func (c *cluster) Stores() (stores []wire.StoreID) {
	for i := range wire.StoreID(nodeCount) {
		stores = append(stores, i+1)
	}
	return stores
}

func (c *cluster) Address(store wire.StoreID) (string, bool) { return address(store), true }

func (c *cluster) Live(wire.StoreID) bool { return true }

func (c *cluster) Slow(wire.StoreID) bool { return false }

func (c *cluster) Changed() <-chan struct{} { return nil }

func (c *cluster) options(from wire.StoreID) rpc.Options {
	return rpc.Options{Dial: func(ctx context.Context, addr string) (net.Conn, error) {
		for to, n := range c.nodes {
			if address(to) == addr {
				conn, err := n.listener.dial(ctx)
				if err == nil {
					c.conns[from].Add(1)
				}
				return &stallingConn{Conn: conn, cluster: c, pair: [2]wire.StoreID{from, to}, closed: make(chan struct{})}, err
			}
		}
		return nil, errors.New("no such host")
	}}
}

// pipeListener accepts connections in memory.
type pipeListener struct {
	conns  chan net.Conn
	closed chan struct{}
	once   sync.Once
}

func newPipeListener() *pipeListener {
	return &pipeListener{conns: make(chan net.Conn), closed: make(chan struct{})}
}

func (l *pipeListener) dial(ctx context.Context) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case l.conns <- far:
		return near, nil
	case <-l.closed:
		return nil, errors.New("connection refused")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{Name: "pipe"} }

// stallingConn delivers nothing to its dialler while its pair is stalled. What it sends still arrives.
type stallingConn struct {
	net.Conn
	cluster *cluster
	pair    [2]wire.StoreID
	closed  chan struct{}
	once    sync.Once
}

func (s *stallingConn) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if s.pair[0] == client {
		s.cluster.clientBytes.Add(int64(n))
	}
	s.cluster.netMu.Lock()
	healed := s.cluster.stalled[s.pair]
	s.cluster.netMu.Unlock()
	if healed != nil {
		select {
		case <-healed:
		case <-s.closed:
			return 0, net.ErrClosed
		}
	}
	return n, err
}

func (s *stallingConn) Close() error {
	s.once.Do(func() {
		close(s.closed)
		s.cluster.conns[s.pair[0]].Add(-1)
	})
	return s.Conn.Close()
}

// silence keeps a store's answers from the given diallers, or from all.
func (c *cluster) silence(store wire.StoreID, from ...wire.StoreID) (heal func()) {
	if len(from) == 0 {
		from = append(c.Stores(), client)
	}
	healed := make(chan struct{})
	c.netMu.Lock()
	defer c.netMu.Unlock()
	for _, dialler := range from {
		c.stalled[[2]wire.StoreID{dialler, store}] = healed
	}
	return func() { close(healed) }
}

// open returns a client that has one endpoint.
func (c *cluster) open(store wire.StoreID) *route.Router {
	r, err := route.Open(c.within(time.Second), []string{address(store)}, c.options(client))
	require.NoError(c.t, err)
	c.t.Cleanup(r.Close)
	return r
}

func (c *cluster) within(d time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), d)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *cluster) route(key []byte) *wire.Route {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.routes[c.find(key, false)]
}

// place gives a key's range a new holder and, if any are named, new replicas. It tells nobody.
func (c *cluster) place(key []byte, holder wire.StoreID, replicas ...wire.StoreID) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := c.find(key, false)
	route := c.routes[i].CloneVT()
	route.Holder, route.Term = holder, route.Term+1
	if len(replicas) > 0 {
		route.Range.Replicas, route.Range.Generation = replicasOn(replicas...), route.Range.Generation+1
	}
	c.routes[i] = route
}

// splitQuietly splits ranges and tells nobody.
func (c *cluster) splitQuietly(names ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, name := range names {
		c.split(key(name), uint64(1000+len(c.routes)))
	}
}

func (c *cluster) intercept(store wire.StoreID, intercept interceptor) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes[store].store.intercept = intercept
}

// takeRequests returns how many requests on users' keys the stores have had since the last call.
func (c *cluster) takeRequests() (n int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, node := range c.nodes {
		n, node.store.requests = n+node.store.requests, 0
	}
	return n
}

func (c *cluster) value(name string) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return string(c.rows[string(key(name))].GetValue())
}

// mustGet reads a key, and returns how long that took.
func (c *cluster) mustGet(r *route.Router, name string) time.Duration {
	c.t.Helper()
	began := time.Now()
	_, err := r.Do(c.within(time.Minute), get(name))
	require.NoError(c.t, err)
	return time.Since(began)
}

func key(name string) []byte { return keys.User([]byte(name)) }

func get(name string) *wire.Request { return &wire.Request{Key: key(name), Get: &wire.Get{}} }

func increment(name string, nonce uint64) *wire.Commit {
	return &wire.Commit{
		Id:  &wire.TxnID{Anchor: key(name), Born: 1, Nonce: nonce},
		Txn: &wire.Txn{Writes: []*wire.Write{{Key: key(name), Kind: wire.Write_ADD, Delta: 1}}},
	}
}

func requireCode(t *testing.T, code api.Code, err error) {
	t.Helper()
	require.True(t, api.HasCode(err, code), "wanted %v, got %v", code, err)
}
