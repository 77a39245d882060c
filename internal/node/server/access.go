package server

import (
	"context"
	"net/http"
	"strings"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/apijson"
	"github.com/tallowmere/waybill/internal/network/auth"
)

// lesserMethods lists the gRPC methods that need less than their service's default.
var lesserMethods = map[string]auth.Role{
	api.KV_Get_FullMethodName:             auth.Read,
	api.KV_Scan_FullMethodName:            auth.Read,
	api.KV_Now_FullMethodName:             auth.Read,
	api.KV_Txn_FullMethodName:             auth.Write,
	api.KV_TxnStatus_FullMethodName:       auth.Write,
	api.Admin_Status_FullMethodName:       auth.Read,
	api.Admin_ListNodes_FullMethodName:    auth.Read,
	api.Admin_ListRanges_FullMethodName:   auth.Read,
	api.Admin_ListSettings_FullMethodName: auth.Read,
	api.Jobs_ListJobs_FullMethodName:      auth.Read,
	api.Jobs_GetJob_FullMethodName:        auth.Read,
	wire.Routing_Lookup_FullMethodName:    auth.Read,
	wire.Routing_Nodes_FullMethodName:     auth.Read,
	wire.Routing_Now_FullMethodName:       auth.Read,
}

// roleFor returns who may call a gRPC method. A new one is closed to all but administrators or nodes.
func roleFor(method string) auth.Role {
	role, listed := lesserMethods[method]
	switch service := strings.TrimPrefix(method, "/"); {
	case listed:
		return role
	case strings.HasPrefix(service, "grpc.health."):
		return auth.Nobody
	case strings.HasPrefix(service, "grpc.reflection."):
		return auth.Read
	case isPublic(service):
		return auth.Admin
	}
	return auth.Node
}

func grpcGuards() []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, req any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
			if err := auth.RoleOf(ctx).Require(roleFor(info.FullMethod)); err != nil {
				return nil, err
			}
			return handle(ctx, req)
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			if err := auth.RoleOf(stream.Context()).Require(roleFor(info.FullMethod)); err != nil {
				return err
			}
			return handle(server, stream)
		}),
	}
}

// guard serves only callers that have a role.
func guard(needed auth.Role, handle http.HandlerFunc) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := auth.RoleOn(r.TLS).Require(needed); err != nil {
			w.Header().Set("Content-Type", "application/json")
			w.WriteHeader(http.StatusForbidden)
			_ = apijson.Write(w, apijson.Error(err))
			return
		}
		handle(w, r)
	})
}
