// Package proxy stands between real processes and makes their traffic slow, stuck or lost. It needs no
// privileges.
package proxy

import (
	"bufio"
	"context"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Party is one end of a connection: a node's index, or one of these.
type Party byte

// The parties that are not nodes of known index.
const (
	Client Party = 254
	// Unknown has not dialled through Dialer.
	Unknown Party = 255
)

// greeting precedes the caller's Party on a connection. No HTTP/2 connection starts with it.
const greeting = 0xff

// chunkBytes is the most that is passed on at once.
const chunkBytes = 64 << 10

// Dialer returns a function that connects to a Network's listeners in a party's name.
func Dialer(self Party) func(ctx context.Context, address string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		if _, err := conn.Write([]byte{greeting, byte(self)}); err != nil {
			conn.Close()
			return nil, err
		}
		return conn, nil
	}
}

// Flow is one direction of one connection.
type Flow struct {
	From, To Party
	// Caller is the one of the two that made the connection.
	Caller Party
}

type rule struct {
	matches func(Flow) bool
	// delay holds each chunk for so long. Zero holds it until the rule is lifted.
	delay  time.Duration
	lifted chan struct{}
}

// Network forwards TCP connections, subject to rules.
type Network struct {
	ctx     context.Context
	cancel  context.CancelFunc
	running sync.WaitGroup
	link    atomic.Pointer[Link]

	mu    sync.RWMutex
	rules []*rule
	open  map[*Flow]context.CancelFunc
}

// NewNetwork returns a Network with no listeners and no rules.
func NewNetwork() *Network {
	n := &Network{open: map[*Flow]context.CancelFunc{}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

// Close ends all listeners and connections.
func (n *Network) Close() {
	n.cancel()
	n.running.Wait()
}

// Forward takes over a listener, and passes its connections on to a party's real address.
func (n *Network) Forward(listener net.Listener, callee Party, address string) {
	context.AfterFunc(n.ctx, func() { listener.Close() })
	n.running.Go(func() {
		for {
			conn, err := listener.Accept()
			if err != nil {
				return
			}
			n.running.Go(func() { n.connect(conn, callee, address) })
		}
	})
}

// Block silently holds the matching flows until heal is called. What was held then arrives late or,
// with lose, never: those connections break.
func (n *Network) Block(matches func(Flow) bool) (heal func(lose bool)) {
	lift := n.Slow(matches, 0)
	return func(lose bool) {
		if lose {
			n.Break(matches)
		}
		lift()
	}
}

// Slow delays each chunk of the matching flows until lift is called.
func (n *Network) Slow(matches func(Flow) bool, delay time.Duration) (lift func()) {
	r := &rule{matches, delay, make(chan struct{})}
	n.mu.Lock()
	defer n.mu.Unlock()
	n.rules = append(slices.Clone(n.rules), r)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.rules = slices.DeleteFunc(slices.Clone(n.rules), func(other *rule) bool { return other == r })
		close(r.lifted)
	}
}

// Break ends the connections that have a matching flow.
func (n *Network) Break(matches func(Flow) bool) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for flow, hangUp := range n.open {
		if matches(*flow) {
			hangUp()
		}
	}
}

func (n *Network) connect(in net.Conn, callee Party, address string) {
	ctx, hangUp := context.WithCancel(n.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { in.Close() })
	requests, caller := bufio.NewReader(in), Unknown
	start, err := requests.Peek(2)
	if err != nil {
		return
	}
	if start[0] == greeting {
		caller = Party(start[1])
		_, _ = requests.Discard(2) // they are buffered
	}
	there, back := Flow{caller, callee, caller}, Flow{callee, caller, caller}
	defer n.track(&there, hangUp)()
	defer n.track(&back, hangUp)()
	if !n.pass(ctx, there) {
		return
	}
	out, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { out.Close() })
	n.running.Go(func() {
		defer hangUp()
		n.copy(ctx, back, out.Read, in)
	})
	n.copy(ctx, there, requests.Read, out)
}

func (n *Network) track(flow *Flow, hangUp context.CancelFunc) (forget func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.open[flow] = hangUp
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.open, flow)
	}
}

func (n *Network) copy(ctx context.Context, flow Flow, read func([]byte) (int, error), to net.Conn) {
	buffer := make([]byte, chunkBytes)
	for {
		size, readErr := read(buffer)
		n.link.Load().carry(ctx, flow, size)
		if !n.pass(ctx, flow) {
			return
		}
		if _, err := to.Write(buffer[:size]); err != nil || readErr != nil {
			return
		}
	}
}

// pass waits for the rules that match a flow, and reports whether its connection is still open.
func (n *Network) pass(ctx context.Context, flow Flow) bool {
	n.mu.RLock()
	rules := n.rules
	n.mu.RUnlock()
	for _, r := range rules {
		switch {
		case !r.matches(flow):
		case r.delay > 0:
			time.Sleep(r.delay)
		default:
			select {
			case <-r.lifted:
			case <-ctx.Done():
			}
		}
	}
	return ctx.Err() == nil
}
