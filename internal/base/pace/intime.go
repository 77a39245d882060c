package pace

import (
	"context"
	"time"
)

// InTime reports whether ctx goes on. Unlike its Err, it does not wait for the deadline's timer to have run.
func InTime(ctx context.Context) bool {
	deadline, ends := ctx.Deadline()
	return ctx.Err() == nil && (!ends || time.Now().Before(deadline))
}
