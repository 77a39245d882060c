package pace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/test/bubble"
)

func TestHoldEndsOnceABatchIsAsLargeAsTheLast(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const limit = time.Millisecond
		p := pace.New(limit)
		held := func(length int) time.Duration {
			began := time.Now()
			for i := range length {
				p.Added(i + 1)
			}
			took := p.Hold(nil)
			require.Equal(t, time.Since(began), took)
			require.True(t, p.Wait(nil))
			p.Taken(length)
			return time.Since(began)
		}
		require.Zero(t, held(20)+held(20), "the same callers came back")
		require.Equal(t, limit, held(3), "fewer came back")
		require.Equal(t, limit, p.Hold(nil), "none came back")
	})
}
