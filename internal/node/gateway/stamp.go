package gateway

import (
	"context"
	"net/http"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
)

// This file has what a caller says of the history that gave its time (S11).

// stamping makes a read, in the run of its stamp if it has one, and returns the stamp of its answer.
func (s *service) stamping(ctx context.Context, stamp string, at hlc.Timestamp, read func(context.Context) error) (string, error) {
	router := s.db.Router()
	id, err := router.ParseStamp(stamp, at)
	if err != nil {
		return "", err
	}
	if id != 0 {
		ctx = route.WithPin(ctx, route.NewPin(id))
	}
	id, err = router.RunOf(ctx, read)
	return router.Stamp(id), err
}

// markUnnamed marks a call whose read timestamp has no stamp, unless it names the cluster. The node has refused any that names another.
func markUnnamed(ctx context.Context, stamp string, readTimestamp hlc.Timestamp) context.Context {
	if readTimestamp == 0 || stamp != "" || strings.Join(metadata.ValueFromIncomingContext(ctx, clusterid.Header), "") != "" {
		return ctx
	}
	return kv.WithUnnamedReads(ctx)
}

// withHeaders returns a request's context, with the headers that count where a gRPC call has them.
func withHeaders(r *http.Request) context.Context {
	headers := metadata.MD{}
	for _, name := range []string{clusterid.Header, anyTimeHeader, kv.OfPresentHeader} {
		headers[name] = r.Header.Values(name)
	}
	return metadata.NewIncomingContext(r.Context(), headers)
}
