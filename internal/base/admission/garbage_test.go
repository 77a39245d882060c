package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestWorkWaitsWhileTheCollectorIsBehind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := NewController(Cost{})
		waitsFor := func(cycle time.Duration, times int, cost Cost) time.Duration {
			began := time.Now()
			c.garbage.behind = func() bool { return time.Since(began) < cycle }
			for range times {
				c.AwaitCollector(cost)
			}
			return time.Since(began)
		}
		const cycle = 100 * time.Millisecond
		require.Zero(t, waitsFor(0, 1, Cost{Rows: 5000}))
		require.Equal(t, cycle, waitsFor(cycle, 1, Cost{Rows: 5000}))
		require.Equal(t, cycle, waitsFor(cycle, 1000, Cost{Calls: 1}), "small calls add up")
		require.Equal(t, longestCycle, waitsFor(time.Hour, 1, Cost{Bytes: lookBytes}), "a heap that stays large stops nothing for good")
	})
}
