package gateway

import (
	"context"
	"net/http"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill/internal/base/clusterid"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// markUnnamed marks a call whose reads may have been made in another cluster (S11). The node has refused any call that names another.
func (s *service) markUnnamed(ctx context.Context, readTimestamp uint64) (context.Context, error) {
	if readTimestamp == 0 || strings.Join(metadata.ValueFromIncomingContext(ctx, clusterid.Header), "") != "" {
		return ctx, nil
	}
	return kv.WithUnnamedReads(ctx), s.db.Router().CheckUnnamed(readTimestamp)
}

// withCluster returns a request's context, with the cluster that it names where a gRPC call has that.
func withCluster(r *http.Request) context.Context {
	return metadata.NewIncomingContext(r.Context(), metadata.MD{clusterid.Header: r.Header.Values(clusterid.Header)})
}
