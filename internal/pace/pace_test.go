package pace_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/pace"
)

func TestPacerHoldsOnlyAfterACrowd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = time.Millisecond
		p := pace.New(limit)
		held := func(length int, urgent bool) time.Duration {
			began := time.Now()
			for i := range length {
				p.Added(i + 1)
			}
			if urgent {
				p.Hurry()
			}
			require.True(t, p.Wait(nil))
			p.Taken(length)
			return time.Since(began)
		}
		require.Zero(t, held(1, false)+held(1, false), "a lone caller")
		require.Zero(t, held(20, false)+held(20, false), "the same callers came back")
		require.Zero(t, held(1, true))
		require.Equal(t, limit, held(3, false), "an urgent batch leaves the crowd standing")
		require.Zero(t, held(1, false))
	})
}
