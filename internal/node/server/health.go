package server

import (
	"context"
	"maps"
	"strings"
	"time"

	"google.golang.org/grpc"
	health "google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/reflection"
	reflectionv1 "google.golang.org/grpc/reflection/grpc_reflection_v1"
	reflectionv1alpha "google.golang.org/grpc/reflection/grpc_reflection_v1alpha"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/network/rpc"
)

const watchEvery = 100 * time.Millisecond

// registerStandardServices adds gRPC's health checks and reflection.
func (n *Node) registerStandardServices(server *rpc.Server) {
	health.RegisterHealthServer(server, healthService{n: n})
	options := reflection.ServerOptions{Services: publicServices{server.Server}}
	reflectionv1.RegisterServerReflectionServer(server, reflection.NewServerV1(options))
	reflectionv1alpha.RegisterServerReflectionServer(server, reflection.NewServer(options))
}

// publicServices leaves out those that only nodes and the Go client speak.
type publicServices struct{ server *grpc.Server }

func (p publicServices) GetServiceInfo() map[string]grpc.ServiceInfo {
	services := p.server.GetServiceInfo()
	maps.DeleteFunc(services, func(name string, _ grpc.ServiceInfo) bool {
		return !isPublic(name) && !strings.HasPrefix(name, "grpc.")
	})
	return services
}

func isPublic(service string) bool { return strings.HasPrefix(service, "waybill.v1.") }

// healthService answers as /ready does, for the node as a whole and for each public service.
type healthService struct {
	health.UnimplementedHealthServer
	n *Node
}

func (h healthService) status(service string) health.HealthCheckResponse_ServingStatus {
	switch {
	case service != "" && !isPublic(service):
		return health.HealthCheckResponse_SERVICE_UNKNOWN
	case h.n.wantsClients() != nil:
		return health.HealthCheckResponse_NOT_SERVING
	default:
		return health.HealthCheckResponse_SERVING
	}
}

func (h healthService) Check(_ context.Context, req *health.HealthCheckRequest) (*health.HealthCheckResponse, error) {
	status := h.status(req.Service)
	if status == health.HealthCheckResponse_SERVICE_UNKNOWN {
		return nil, api.Errorf(api.Code_NOT_FOUND, "there is no service %.80q; leave the name empty to check the node", req.Service)
	}
	return &health.HealthCheckResponse{Status: status}, nil
}

func (h healthService) Watch(req *health.HealthCheckRequest, stream health.Health_WatchServer) error {
	for sent := health.HealthCheckResponse_UNKNOWN; ; {
		if status := h.status(req.Service); status != sent {
			if err := stream.Send(&health.HealthCheckResponse{Status: status}); err != nil {
				return err
			}
			sent = status
		}
		if !pace.Sleep(stream.Context(), watchEvery) {
			return stream.Context().Err()
		}
	}
}
