package server

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/tap"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

// maxCalls bounds the open gRPC calls of clients. It is above what the KV service admits and lets wait.
const maxCalls = 10_000

var errTooManyCalls = api.Errorf(api.Code_OVERLOADED, "the node has %d gRPC calls open, which is its limit", maxCalls)

// door judges a gRPC call by its headers. An interceptor would run only once the request had been read and decoded.
type door struct {
	strangers *rpc.Lobby
	calls     *semaphore.Weighted
}

func newDoor() door { return door{rpc.NewLobby(rpc.MaxStrangers), semaphore.NewWeighted(maxCalls)} }

func (d door) admit(ctx context.Context, call *tap.Info) (context.Context, error) {
	role, needed := auth.RoleOf(ctx), roleFor(call.FullMethodName)
	switch err := role.Require(needed); {
	case err != nil || needed == auth.Node:
		return ctx, err
	case role < auth.Read:
		ctx, end := context.WithCancel(ctx)
		context.AfterFunc(ctx, d.strangers.Enter(end))
		return ctx, nil
	case !d.calls.TryAcquire(1):
		return ctx, errTooManyCalls
	}
	context.AfterFunc(ctx, func() { d.calls.Release(1) })
	return ctx, nil
}

// requestBytes returns the most that a method's request can need. The KV service admits its own by the
// node's budget, and nodes are trusted.
func requestBytes(method string) int {
	switch needed := roleFor(method); {
	case needed == auth.Node || strings.HasPrefix(method, "/"+api.KV_ServiceDesc.ServiceName+"/"):
		return 0
	case method == api.Admin_SplitRanges_FullMethodName:
		return 8 << 20
	case needed == auth.Admin:
		return 4 << 20
	}
	return rpc.UnreadBytes
}

// watchStrangers returns a hook for an HTTP server that keeps each connection in a lobby until it has shown a role.
func watchStrangers() func(net.Conn, http.ConnState) {
	lobby := rpc.NewLobby(rpc.MaxStrangers)
	var leaves sync.Map
	return func(conn net.Conn, state http.ConnState) {
		secure, ok := conn.(*tls.Conn)
		switch {
		case !ok:
		case state == http.StateNew:
			leaves.Store(conn, lobby.Enter(func() { _ = secure.NetConn().Close() }))
		case state == http.StateClosed || auth.RoleOn(new(secure.ConnectionState())) >= auth.Read:
			if leave, present := leaves.LoadAndDelete(conn); present {
				leave.(func())()
			}
		}
	}
}
