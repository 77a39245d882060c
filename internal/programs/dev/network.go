package dev

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tallowmere/waybill/api"
)

// Among a hundred nodes there are tens of thousands of connections, and most never need a large buffer.
const firstBuffer, largestBuffer = 4 << 10, 128 << 10

// longestRest is well under the time that a caller gives a new connection, which waits for the next listing.
const longestRest = 250 * time.Millisecond

// network is a TCP proxy at each node's advertised address. Cutting a node off needs no root: the
// proxies stop copying on the connections into that node, and on those that its process opened.
type network struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	cut     atomic.Pointer[cut]
	// delay is for each direction.
	delay time.Duration
}

// cut is one period in which a node is cut off.
type cut struct {
	node   *Node
	healed chan struct{}

	mu sync.Mutex
	// holds knows the node's connections as of listed. They are not listed again before rested.
	holds          func(from, to int) bool
	listed, rested time.Time
}

// dialled reports whether the node opened a connection that was accepted at the given time. A listing is
// costly and the node keeps dialling, so many connections share one, or they would starve the clients here.
func (c *cut) dialled(conn net.Conn, accepted time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if rest := time.Until(c.rested); c.listed.Before(accepted) && rest > 0 {
		c.mu.Unlock() // older connections need not wait
		time.Sleep(rest)
		c.mu.Lock()
	}
	if c.listed.Before(accepted) {
		c.listed = time.Now()
		c.holds = c.node.connections()
		c.rested = c.listed.Add(min(10*time.Since(c.listed), longestRest))
	}
	return c.holds(port(conn.RemoteAddr()), port(conn.LocalAddr()))
}

func startNetwork(nodes []*Node, roundTrip time.Duration) (*network, error) {
	w := &network{delay: roundTrip / 2}
	w.ctx, w.cancel = context.WithCancel(context.Background())
	for _, n := range nodes {
		listener, err := net.Listen("tcp", n.Address)
		if err != nil {
			w.close()
			return nil, err
		}
		context.AfterFunc(w.ctx, func() { listener.Close() })
		w.running.Go(func() { w.accept(listener, n) })
	}
	return w, nil
}

func (w *network) close() {
	w.cancel()
	w.running.Wait()
}

func (w *network) cutOff(n *Node) (heal func(), err error) {
	c := &cut{node: n, healed: make(chan struct{})}
	if !w.cut.CompareAndSwap(nil, c) {
		return nil, api.Errorf(api.Code_INVALID, "a node is already cut off; heal it first")
	}
	return sync.OnceFunc(func() {
		w.cut.Store(nil)
		close(c.healed)
	}), nil
}

func (w *network) accept(listener net.Listener, target *Node) {
	for {
		caller, err := listener.Accept()
		if err != nil {
			return
		}
		w.running.Go(func() { w.connect(caller, target) })
	}
}

func (w *network) connect(caller net.Conn, target *Node) {
	defer caller.Close()
	accepted := time.Now()
	callee, err := new(net.Dialer).DialContext(w.ctx, "tcp", target.listen)
	if err != nil {
		return
	}
	ctx, hangUp := context.WithCancel(w.ctx)
	defer hangUp()
	defer callee.Close()
	for _, ends := range [][2]net.Conn{{caller, callee}, {callee, caller}} {
		w.running.Go(func() {
			defer hangUp()
			to, flush := Delayed(ends[1], w.delay)
			defer flush()
			w.copy(ends[0], to, func(c *cut) bool { return c.node == target || c.dialled(caller, accepted) })
		})
	}
	<-ctx.Done()
}

// copy passes bytes on in one direction, and holds them while a node of this connection is cut off.
func (w *network) copy(from io.Reader, to io.Writer, involves func(*cut) bool) {
	buffer := make([]byte, firstBuffer)
	var passed *cut // the last cut found not to concern this connection
	for {
		n, readErr := from.Read(buffer)
		if c := w.cut.Load(); c != nil && c != passed {
			if passed = c; involves(c) {
				select {
				case <-c.healed:
				case <-w.ctx.Done():
				}
			}
		}
		if _, err := to.Write(buffer[:n]); err != nil || readErr != nil {
			return
		}
		if n == len(buffer) && n < largestBuffer {
			buffer = make([]byte, largestBuffer)
		}
	}
}

func port(address net.Addr) int { return address.(*net.TCPAddr).Port }
