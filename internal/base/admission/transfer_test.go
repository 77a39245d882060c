package admission

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestConnectionOutlastsShortStallsButNotALongOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const size = 1 << 20
		var written atomic.Int64
		var hungUp atomic.Bool
		transfer := watch(size, func() bool { return true }, func() { hungUp.Store(true) })
		defer transfer.End()
		transfer.Follow(written.Load)
		for range 5 {
			time.Sleep(5 * time.Second)
			written.Add(size)
		}
		require.False(t, hungUp.Load())
		time.Sleep(transferTime)
		require.True(t, hungUp.Load())
	})
}
