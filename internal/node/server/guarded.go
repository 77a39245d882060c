package server

import (
	"context"
	"log/slog"
	"slices"

	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/panics"
)

// guarded registers services that run jobs' code. A panic in one fails only its call: were the node to end,
// the task would go to the next one.
type guarded struct {
	grpc.ServiceRegistrar
	log *slog.Logger
}

func (g guarded) RegisterService(desc *grpc.ServiceDesc, impl any) {
	own := *desc
	own.Methods, own.Streams = slices.Clone(desc.Methods), slices.Clone(desc.Streams)
	for i, method := range desc.Methods {
		own.Methods[i].Handler = func(server any, ctx context.Context, read func(any) error, next grpc.UnaryServerInterceptor) (resp any, err error) {
			err = panics.Logged(g.log, func() (err error) {
				resp, err = method.Handler(server, ctx, read, next)
				return err
			})
			return resp, withCode(err)
		}
	}
	for i, stream := range desc.Streams {
		own.Streams[i].Handler = func(server any, in grpc.ServerStream) error {
			return panics.Logged(g.log, func() error { return stream.Handler(server, in) })
		}
	}
	g.ServiceRegistrar.RegisterService(&own, impl)
}

func (g guarded) source(serve wire.FetchSource) wire.FetchSource {
	return func(req *wire.Fetch, send func([]byte) error) error {
		return panics.Logged(g.log, func() error { return serve(req, send) })
	}
}

// withCode stands in for the interceptor of a call, which its panic has passed by.
func withCode(err error) error {
	if panics.Caused(err) {
		return api.AsError(err)
	}
	return err
}
