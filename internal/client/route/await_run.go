package route

import (
	"context"

	"github.com/tallowmere/waybill/internal/base/run"
)

// AwaitRun returns the cluster's run once the router's node is sure of it.
func (r *Router) AwaitRun(ctx context.Context) (run.Run, error) {
	for try := 1; ; try++ {
		if current := r.node.Run(); current.ID != 0 {
			return current, nil
		}
		if !Soon.Wait(ctx, try) {
			return run.Run{}, run.ErrNone
		}
	}
}
