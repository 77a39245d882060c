package uptime

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestClockCountsSuspensionsButNoStepOfTheWallClock(t *testing.T) {
	var monotonic, wall time.Duration
	slept := time.Hour
	c := &Clock{
		elapsed:   func() (_, _ time.Duration) { return monotonic, wall },
		suspended: func() time.Duration { return slept },
		atStart:   slept,
	}
	monotonic, wall = time.Second, time.Second
	require.Equal(t, time.Second, c.Now())
	wall += time.Minute
	require.Equal(t, time.Second, c.Now())
	wall, slept = wall+5*time.Second, slept+5*time.Second
	require.Equal(t, 6*time.Second, c.Now())
	wall, slept = wall-time.Minute, slept+5*time.Second
	require.Equal(t, 11*time.Second, c.Now(), "the wall clock was set back on waking")
}
