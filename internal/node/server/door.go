package server

import (
	"cmp"
	"context"
	"strings"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/tap"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/admission"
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
	headers, places := weigh(call.Header)
	switch err := role.Require(needed); {
	case err != nil || needed == auth.Node:
		return ctx, err
	case headers > maxHeaders:
		return ctx, errManyHeaders
	case role < auth.Read:
		ctx, end := context.WithCancel(ctx)
		context.AfterFunc(ctx, d.strangers.Enter(1, end))
		return ctx, nil
	case !d.calls.TryAcquire(places):
		return ctx, errTooManyCalls
	}
	context.AfterFunc(ctx, func() { d.calls.Release(places) })
	return ctx, nil
}

// weigh counts a call's headers, which it keeps while it is open, and the calls that it therefore stands for.
func weigh(header metadata.MD) (headers int, places int64) {
	const headerBytes, callBytes = 100, 8 << 10
	size := 0
	for name, values := range header {
		for _, value := range values {
			headers, size = headers+1, size+headerBytes+len(name)+len(value)
		}
	}
	return headers, int64(1 + size/callBytes)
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

func forClients(method string) bool { return roleFor(method) != auth.Node }

// mostHandshakes is how many a listener has room for. They must leave most memory and descriptors to callers with a role.
func (n *Node) mostHandshakes() int {
	const budgetForEach = 128 << 10
	budget := cmp.Or(n.cfg.Limits.Admission.Bytes, admission.DefaultLimit.Bytes)
	return min(int(budget/budgetForEach), mostConnections()/3)
}
