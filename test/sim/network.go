package sim

import (
	"context"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// address names a machine.
type address string

func (address) Network() string  { return "sim" }
func (a address) String() string { return string(a) }

// path is one direction between two machines.
type path struct{ from, to address }

// network behaves as TCP does: bytes arrive in order or the connection breaks. A blocked path keeps
// its bytes, which come late once it opens, unless the connection is reset first.
type network struct {
	dice dice

	mu        sync.Mutex
	latency   time.Duration
	listeners map[address]*rpc.Listener
	conns     []*conn
	// Faults overlap, so each path counts those that block it and sums their delays.
	blocks map[path]int
	delays map[path]time.Duration
	// distances are delays that do not vary.
	distances map[path]time.Duration
	// sentTo counts bytes.
	sentTo map[address]int
	// packets counts writes.
	packets map[path]int
}

func newNetwork(d dice) *network {
	return &network{
		dice: d, latency: between(d, 50*time.Microsecond, 5*time.Millisecond),
		listeners: map[address]*rpc.Listener{}, blocks: map[path]int{}, delays: map[path]time.Duration{},
		distances: map[path]time.Duration{}, sentTo: map[address]int{}, packets: map[path]int{},
	}
}

// currentLatency takes the lock, since a scene may change the latency while nodes run.
func (n *network) currentLatency() time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.latency
}

// socket is one process's access to the network.
type socket struct {
	network  *network
	address  address
	listener *rpc.Listener
	closed   bool
}

func (n *network) open(a address) *socket {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.listeners[a] = rpc.NewListener(a)
	return &socket{network: n, address: a, listener: n.listeners[a]}
}

// unplug ends all that a process does on the network. What it has sent still arrives. If silent, as
// after a loss of power, its peers learn nothing until the machine's connections are reset.
func (s *socket) unplug(silent bool) {
	n := s.network
	n.mu.Lock()
	defer n.mu.Unlock()
	s.closed = true
	delete(n.listeners, s.address)
	for _, c := range n.conns {
		if c.path.from == s.address && c.err == nil {
			c.fail(net.ErrClosed)
			if !silent {
				c.send(nil)
			}
		}
	}
}

func (s *socket) dial(ctx context.Context, to string) (net.Conn, error) {
	for pace.Sleep(ctx, 2*s.network.currentLatency()) {
		near, listener, err := s.connect(address(to))
		if err != nil {
			return nil, err
		}
		if near != nil {
			listener.Hand(near.peer)
			return near, nil
		}
		pace.Sleep(ctx, 200*time.Millisecond)
	}
	return nil, ctx.Err()
}

// connect returns nothing at all if the handshake is lost.
func (s *socket) connect(to address) (*conn, *rpc.Listener, error) {
	n, out, back := s.network, path{s.address, to}, path{to, s.address}
	n.mu.Lock()
	defer n.mu.Unlock()
	if s.closed || n.blocks[out] > 0 || n.blocks[back] > 0 {
		return nil, nil, nil
	}
	if n.listeners[to] == nil {
		return nil, nil, syscall.ECONNREFUSED
	}
	near, far := newConn(n, out), newConn(n, back)
	near.peer, far.peer = far, near
	n.conns = append(slices.DeleteFunc(n.conns, func(c *conn) bool { return c.err != nil && c.peer.err != nil }), near, far)
	return near, n.listeners[to], nil
}

// block holds all bytes on the paths until the returned function is called.
func (n *network) block(paths []path) (open func()) {
	return n.alter(paths, func(p path, sign int) { n.blocks[p] += sign })
}

// slow delays bytes on the paths by up to d until the returned function is called.
func (n *network) slow(paths []path, d time.Duration) (restore func()) {
	return n.alter(paths, func(p path, sign int) { n.delays[p] += time.Duration(sign) * d })
}

func (n *network) alter(paths []path, change func(p path, sign int)) (undo func()) {
	apply := func(sign int) {
		n.mu.Lock()
		defer n.mu.Unlock()
		for _, p := range paths {
			change(p, sign)
		}
		for _, c := range n.conns {
			c.wake()
		}
	}
	apply(1)
	return func() { apply(-1) }
}

// reset breaks the connections that use the paths, and loses the bytes in them.
func (n *network) reset(paths []path) {
	n.mu.Lock()
	defer n.mu.Unlock()
	for _, c := range n.conns {
		if slices.Contains(paths, c.path) {
			c.fail(syscall.ECONNRESET)
			c.peer.fail(syscall.ECONNRESET)
		}
	}
}
