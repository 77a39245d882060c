package server

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/node/rewind"
	"github.com/tallowmere/waybill/internal/placement/maintenance"
)

// operatorServices are the public ones that neither read nor write users' keys, and so need not wait for a recovery.
var operatorServices = []string{
	api.Setup_ServiceDesc.ServiceName, api.Admin_ServiceDesc.ServiceName, api.Jobs_ServiceDesc.ServiceName,
	api.Certificates_ServiceDesc.ServiceName, api.Diagnostics_ServiceDesc.ServiceName,
}

func (inc *incarnation) finishRecovery(ctx context.Context, imports *ingest.Protocol) {
	inc.recovery.Run(ctx, rewind.Node{DB: inc.db, Members: inc.members, Jobs: inc.jobs, Imports: imports, Logger: inc.log})
}

// checkRecovered refuses a gRPC call that must wait until a recovery is finished (R20). A node that joined
// meanwhile would know nothing of it, and would serve. A caller that waits for a job could hear of a success that is about to be undone.
func (n *Node) checkRecovered(method string) error {
	service, _, _ := strings.Cut(strings.TrimPrefix(method, "/"), "/")
	waits := method == wire.Enrolment_Join_FullMethodName || method == api.Jobs_GetJob_FullMethodName ||
		isPublic(service) && !slices.Contains(operatorServices, service)
	if inc := n.current(); inc != nil && waits {
		return inc.checkOpen()
	}
	return nil
}

// onceRecovered does the same for HTTP.
func (inc *incarnation) onceRecovered(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := inc.checkOpen(); err != nil {
			refuse(w, http.StatusServiceUnavailable, err)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// readHolds returns the history that must be kept. It fails during a recovery, so that nothing is collected that a revert needs.
func (inc *incarnation) readHolds(ctx context.Context) (holds maintenance.Holds, _ error) {
	if err := inc.recovery.Check(); err != nil {
		return holds, err
	}
	return backup.LoadHolds(ctx, inc.db)
}
