package control

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
)

// lateTimer is a context whose deadline can pass before it ends, as on a busy machine.
type lateTimer struct {
	context.Context
	deadline time.Time
}

func (c *lateTimer) Deadline() (time.Time, bool) { return c.deadline, true }

func TestCallThatRunsOutOfTimeKeepsItsReason(t *testing.T) {
	inner, cancel := context.WithCancel(t.Context())
	defer cancel()
	ctx, tries := &lateTimer{inner, time.Now().Add(time.Hour)}, 0
	err := whileUnavailable(ctx, func() error {
		tries++
		switch tries {
		case 1:
			return api.Errorf(api.Code_UNAVAILABLE, "the reason")
		case 2:
			ctx.deadline = time.Now()
		default:
			cancel()
		}
		return api.AsError(context.DeadlineExceeded)
	})
	require.ErrorContains(t, err, "the reason")
}
