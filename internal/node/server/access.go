package server

import (
	"context"
	"net/http"
	"strconv"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/network/account"
	"github.com/tallowmere/waybill/internal/network/auth"
	"github.com/tallowmere/waybill/internal/network/rpc"
	"github.com/tallowmere/waybill/internal/node/gateway"
)

// accessTo goes by what is called, and not by who calls: without TLS all have every role, and many programs are given an administrator's.
func accessTo(method string) rpc.Access {
	r := ruleFor(method)
	access := rpc.Access{Role: r.role, Reach: r.reach}
	switch {
	case access.Role == auth.Node:
		access.Standing = account.Peer
	case isGateway(method) || inService(method, wire.Feed_ServiceDesc) || method == wire.Routing_Now_FullMethodName:
		access.Standing = account.Client
	}
	return access
}

func isGateway(method string) bool {
	return inService(method, api.KV_ServiceDesc) || inService(method, api.Batch_ServiceDesc)
}

func inService(method string, service grpc.ServiceDesc) bool {
	return strings.HasPrefix(method, "/"+service.ServiceName+"/")
}

// requestBytes returns the most that a method's request can need. The gateway admits its own by the
// node's budget, and nodes are trusted.
func requestBytes(method string) int {
	switch needed := ruleFor(method).role; {
	case needed == auth.Node || inService(method, api.KV_ServiceDesc):
		return 0
	case method == api.Admin_SplitRanges_FullMethodName:
		return 8 << 20
	case needed == auth.Admin:
		return 4 << 20
	}
	return rpc.UnreadBytes
}

// checkCall refuses a gRPC call whose caller expects another cluster. The answer to a public one names the node's.
func (n *Node) checkCall(ctx context.Context, method string) error {
	own := n.standing.Load().Identity.GetCluster()
	if own != 0 && isPublic(strings.TrimPrefix(method, "/")) {
		headers := metadata.Pairs(clusterid.Header, clusterid.Name(own), givenUpHeader, strconv.Itoa(n.givenUp()))
		n.tellOfFence(func(name, value string) { headers.Set(name, value) })
		if err := grpc.SetHeader(ctx, headers); err != nil {
			return err
		}
	}
	if err := n.checkServing(ctx, method); err != nil {
		return err
	}
	return n.checkExpected(own, func(header string) string { return strings.Join(metadata.ValueFromIncomingContext(ctx, header), ",") })
}

// checkCluster does the same about clusters for HTTP.
func (n *Node) checkCluster(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		own := n.standing.Load().Identity.GetCluster()
		if own != 0 {
			w.Header().Set(clusterid.Header, clusterid.Name(own))
			w.Header().Set(givenUpHeader, strconv.Itoa(n.givenUp()))
			n.tellOfFence(w.Header().Set)
		}
		gateway.NameIDSpace(w, r)
		if !refusedAsUnexpected(w, n.checkExpected(own, r.Header.Get)) {
			next.ServeHTTP(w, r)
		}
	})
}

// refusedAsUnexpected answers with the failure of a check of what the caller expects, if there is one.
func refusedAsUnexpected(w http.ResponseWriter, err error) bool {
	switch {
	case api.HasCode(err, api.Code_INVALID):
		refuse(w, http.StatusBadRequest, err)
	case api.HasCode(err, api.Code_UNAVAILABLE):
		refuse(w, http.StatusServiceUnavailable, err)
	case err != nil:
		refuse(w, http.StatusConflict, err)
	}
	return err != nil
}

func refuse(w http.ResponseWriter, status int, err error) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = apijson.Write(w, apijson.Error(err))
}

func (n *Node) grpcGuards() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, req any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if err := n.checkCall(ctx, info.FullMethod); err != nil {
				return nil, err
			}
			defer n.beginOrder(ctx, info.FullMethod, req)()
			answer, err := handle(ctx, req)
			n.noteOrder(ctx, info.FullMethod, req, err)
			return answer, err
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if err := n.checkCall(stream.Context(), info.FullMethod); err != nil {
				return err
			}
			return handle(server, stream)
		}),
	}
}

// guard is allowing for a node that must also be able to trust its callers.
func (n *Node) guard(needed rule, handle http.HandlerFunc) http.Handler {
	return allowing(needed, func(w http.ResponseWriter, r *http.Request) {
		if err := n.checkTrusted(r.Context(), needed); err != nil {
			refuse(w, http.StatusServiceUnavailable, err)
			return
		}
		handle(w, r)
	})
}

// allowing serves only callers that a rule allows.
func allowing(needed rule, handle http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ctx := auth.WithCaller(r)
		if err := auth.CallerOf(ctx).May(needed.role, needed.reach); err != nil {
			refuse(w, http.StatusForbidden, auth.Report(ctx, api.Errorf(api.Code_PERMISSION_DENIED, "%.80q: %v", r.URL.Path, err)))
			return
		}
		handle(w, r.WithContext(ctx))
	})
}
