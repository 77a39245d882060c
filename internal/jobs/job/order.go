package job

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/run"
)

// An order whose answer is lost is sent again. By then its job may have been aborted, and disks put back to before it began.
// So a caller first finds that there is no such job, and then sends its order with the run in which that was so (I9).

// nameRun tells a caller the run in which it has found no job.
func (m *Manager) nameRun(ctx context.Context) error {
	current, err := m.table.db.Router().AwaitRun(ctx)
	if err == nil {
		_ = grpc.SetHeader(ctx, metadata.Pairs(api.RunHeader, current.ID.String())) // A call from within the node has no header.
	}
	return err
}

// checkOrder refuses to begin a job on an order from another run.
func checkOrder(ctx context.Context, id uint64, current run.ID) error {
	if given := metadata.ValueFromIncomingContext(ctx, api.RunHeader); len(given) > 0 && given[0] != current.String() {
		return api.Errorf(api.Code_ABORTED, "job %d was ordered before all nodes stopped, so an abort of it may lie in lost history: "+
			"nothing of it was applied, so run it again if it is wanted", id)
	}
	return nil
}
