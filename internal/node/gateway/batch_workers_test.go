package gateway

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestWorkersEndOnceIdleThoughTheirStreamLasts(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, end := context.WithCancel(t.Context())
		w := newWorkers(ctx)
		defer w.stop()
		defer end()
		for range 2 {
			var done atomic.Int32
			began := time.Now()
			for i := range time.Duration(6) {
				w.run(func() {
					time.Sleep(i * dismissEvery / 2)
					done.Add(1)
				})
			}
			w.running.Wait()
			require.EqualValues(t, 6, done.Load())
			require.Equal(t, 3*dismissEvery, time.Since(began))
		}
	})
}
