package sim

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// P10: callers that cancel a slow call, as an HTTP server does when its client hangs up, leave no trace in the
// key's queue. Each that stayed there would later keep the lock for 100 ms, and so make the next callers cancel too.
func TestKeyRecoversFromCallersThatCancel(t *testing.T) {
	onStage(t, 3, func(s stage) {
		handles := s.handles(24)
		var think atomic.Int64
		think.Store(int64(5 * time.Millisecond))
		callers := s.crowd(len(handles), func(ctx context.Context, caller int) error {
			ctx, cancel := context.WithCancel(ctx)
			defer cancel()
			defer time.AfterFunc(700*time.Millisecond, cancel).Stop()
			_, err := rewrite(ctx, handles[caller], "hot", time.Duration(think.Load()))
			return err
		})
		defer callers.disperse()
		usual := callers.during(time.Second)
		require.Greater(s.t, usual, int64(50))
		quick := think.Swap(int64(90 * time.Millisecond))
		time.Sleep(2 * time.Second)
		think.Store(quick)
		time.Sleep(time.Second)
		require.Greater(s.t, callers.during(time.Second), usual/2)
	})
}
