// Package rpc sets up connections in the same way for every client and server in Waybill.
//
// A node's one port takes gRPC, for its services, and a plain [Stream] of frames, for the requests and
// Raft messages that make up nearly all traffic. Messages are standard protobuf in both. Any error that
// a handler returns reaches the caller as an *api.Error, as do the failures of the connection itself,
// which are UNAVAILABLE. The end of a gRPC stream is still io.EOF.
package rpc

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/keepalive"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/protocol"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/socket"
)

// MaxMessageBytes bounds one message. It leaves room for a transaction of the largest size
// that is made of tiny rows.
const MaxMessageBytes = 128 << 20

const (
	// Fixed windows spare each exchange the pings with which gRPC would size them.
	streamWindow = 8 << 20
	connWindow   = 32 << 20
	bufferBytes  = 64 << 10

	// A gRPC connection with no call for idleTimeout is closed, and made again for the next.
	idleTimeout = 30 * time.Second

	keepaliveEvery   = 10 * time.Second
	keepaliveTimeout = 10 * time.Second
)

// Dialer opens a connection to a node.
type Dialer func(ctx context.Context, addr string) (net.Conn, error)

// Options say how to connect. The zero Options use TCP without TLS.
type Options struct {
	// Dial replaces the operating system's network. Servers ignore it.
	Dial Dialer
	// Lookup replaces the operating system's resolver.
	Lookup Lookup
	// Last, if set, stands in for lookups that fail.
	Last *LastAddresses
	TLS  *tls.Config
	// Protocol stands in for the versions that this program speaks, in tests of upgrades.
	Protocol protocol.Versions
	// Cluster, if set, is the only cluster whose nodes may serve a gRPC call. Servers ignore it.
	Cluster string
	// RequestBytes tells a server the largest request of a method, or zero to leave that to its service.
	RequestBytes func(method string) int
	// Access tells a server who may call a method. Without it, all count as peers.
	Access func(method string) Access
	// Reporter, if set, is told of a server's refusals of access.
	Reporter auth.Reporter
	// Book has a server's accounts. Without one, it makes its own.
	Book *account.Book
}

// Dial returns a connection to HOST:PORT without waiting for it. While the node is away, calls fail
// at once, and the connection is tried again a few times a second.
func Dial(addr string, o Options) (*grpc.ClientConn, error) {
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(o.credentials()),
		grpc.WithNoProxy(),
		grpc.WithDisableServiceConfig(),
		grpc.WithIdleTimeout(idleTimeout),
		grpc.WithStaticStreamWindowSize(streamWindow),
		grpc.WithStaticConnWindowSize(connWindow),
		grpc.WithReadBufferSize(bufferBytes),
		grpc.WithWriteBufferSize(bufferBytes),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: keepaliveEvery, Timeout: keepaliveTimeout}),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: 20 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 250 * time.Millisecond},
			MinConnectTimeout: 3 * time.Second,
		}),
		grpc.WithDefaultCallOptions(
			grpc.ForceCodecV2(codec{}),
			grpc.MaxCallRecvMsgSize(MaxMessageBytes),
			grpc.MaxCallSendMsgSize(MaxMessageBytes),
		),
		grpc.WithUnaryInterceptor(classifyCall),
		grpc.WithStreamInterceptor(classifyStream),
		grpc.WithChainUnaryInterceptor(o.introduceCall),
		grpc.WithChainStreamInterceptor(o.introduceStream),
	}
	if o.Dial != nil || o.Last != nil && o.LooksUp(addr) || socket.Simulated != nil {
		options = append(options, grpc.WithContextDialer(o.dial))
	}
	conn, err := grpc.NewClient("passthrough:///"+addr, options...)
	if err != nil {
		return nil, api.Errorf(api.Code_INVALID, "%q is not an address of the form HOST:PORT: %v", addr, err)
	}
	return conn, nil
}
