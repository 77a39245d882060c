package socket

import (
	"context"
	"net"
)

// Network stands in for the operating system's TCP.
type Network interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
	Listen(address string) (net.Listener, error)
}

// Simulated is nil, except in a process that test/simulate has set up for one test, before that began.
var Simulated Network

// Dial connects to HOST:PORT over TCP.
func Dial(ctx context.Context, address string) (net.Conn, error) {
	if Simulated != nil {
		return Simulated.Dial(ctx, address)
	}
	return new(net.Dialer).DialContext(ctx, "tcp", address)
}

// Listen takes the connections of Dial at HOST:PORT.
func Listen(address string) (net.Listener, error) {
	if Simulated != nil {
		return Simulated.Listen(address)
	}
	return net.Listen("tcp", address)
}
