package kvservice

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyABusyNodeWithManyRoutersAsksForGaps(t *testing.T) {
	var m gapMeter
	var now time.Duration
	after := func(routers, perSecond int) time.Duration {
		periods := make([]int64, routers)
		for i := range perSecond {
			now += time.Second / time.Duration(perSecond)
			m.note(now, &periods[i%routers], 1)
		}
		return m.wanted()
	}
	require.Zero(t, after(1, 100_000))
	require.Equal(t, 3*time.Millisecond, after(16, 50_000))
	require.False(t, m.crowded.Load())
	require.Equal(t, longestGap, after(200, 50_000))
	require.True(t, m.crowded.Load())
	require.Zero(t, after(200, 1000))
	require.False(t, m.crowded.Load())
}
