package gateway

import (
	"context"
	"net/http"
	"strings"

	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/clusterid"
)

var errUnnamedCluster = api.Errorf(api.Code_REFUSED, "this cluster has been a standby, and cannot tell its own read timestamps from its primary's: "+
	"with a read_timestamp, send the header or metadata %s that came with the reads", clusterid.Header)

// checkReadsOwn refuses reads that may have been made in another cluster with the same rows (S11).
// The node has refused any call that names another cluster.
func (s *service) checkReadsOwn(ctx context.Context, readTimestamp uint64) error {
	if readTimestamp != 0 && s.hadPrimary != nil && s.hadPrimary() && strings.Join(metadata.ValueFromIncomingContext(ctx, clusterid.Header), "") == "" {
		return errUnnamedCluster
	}
	return nil
}

// withCluster returns a request's context, with the cluster that it names where a gRPC call has that.
func withCluster(r *http.Request) context.Context {
	return metadata.NewIncomingContext(r.Context(), metadata.MD{clusterid.Header: r.Header.Values(clusterid.Header)})
}
