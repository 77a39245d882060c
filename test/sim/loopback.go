package sim

import (
	"context"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// Loopback is the simulator's network with no faults, and with TCP addresses, for tests that build their own clusters.
type Loopback struct {
	network      *network
	dials, ports atomic.Uint32
}

// NewLoopback must be called in the bubble that will use the network. Bytes take about latency to arrive.
func NewLoopback(seed uint64, latency time.Duration) *Loopback {
	n := newNetwork(newDice(seed))
	n.latency = latency
	return &Loopback{network: n}
}

// firstPort is past those that Linux hands out, so that code which goes round this network reaches no other test's server.
const firstPort = 61000

// Listen gives the same ports in every run, since their order can decide which node is asked first.
func (l *Loopback) Listen(at string) (net.Listener, error) {
	named, err := net.ResolveTCPAddr("tcp", at)
	if err != nil {
		return nil, err
	}
	if named.Port == 0 {
		named.Port = firstPort + int(l.ports.Add(1))
	}
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[address(named.String())] != nil {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Addr: named, Err: os.NewSyscallError("bind", syscall.EADDRINUSE)}
	}
	listener := &loopbackListener{Listener: rpc.NewListener(named), network: l.network}
	l.network.listeners[address(named.String())] = listener.Listener
	return listener, nil
}

type loopbackListener struct {
	*rpc.Listener
	network *network
}

func (l *loopbackListener) Close() error {
	l.network.mu.Lock()
	defer l.network.mu.Unlock()
	if l.network.listeners[address(l.Addr().String())] == l.Listener {
		delete(l.network.listeners, address(l.Addr().String()))
	}
	return l.Listener.Close()
}

// Dial returns before the connection is accepted, as the kernel's does.
func (l *Loopback) Dial(ctx context.Context, to string) (net.Conn, error) {
	if !pace.Sleep(ctx, 2*l.network.latency) {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
	}
	if host, port, _ := net.SplitHostPort(to); host == "localhost" {
		to = net.JoinHostPort("127.0.0.1", port)
	}
	from := net.TCPAddrFromAddrPort(netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), uint16(l.dials.Add(1))))
	near, listener, err := (&socket{network: l.network, address: address(from.String())}).connect(address(to))
	if err != nil {
		parsed, _ := netip.ParseAddrPort(to) // Only the message has it.
		return nil, &net.OpError{Op: "dial", Net: "tcp", Addr: net.TCPAddrFromAddrPort(parsed), Err: os.NewSyscallError("connect", syscall.ECONNREFUSED)}
	}
	go listener.Hand(loopbackConn{near.peer, listener.Addr(), from})
	return loopbackConn{near, from, listener.Addr()}, nil
}

type loopbackConn struct {
	net.Conn
	local, remote net.Addr
}

func (c loopbackConn) LocalAddr() net.Addr  { return c.local }
func (c loopbackConn) RemoteAddr() net.Addr { return c.remote }
