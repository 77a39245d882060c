package pace_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/pace"
)

// shareWaited returns how much of a minute has gaps, under a load given in items a millisecond.
func shareWaited(load func(now time.Duration, waiting bool) int64) float64 {
	var g pace.Governor
	waiting, waited := false, 0
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		if waiting = g.Waits(now, load(now, waiting), 2*time.Millisecond); waiting {
			waited++
		}
	}
	return float64(waited) / float64(time.Minute.Milliseconds())
}

func TestIndependentArrivalsGetGaps(t *testing.T) {
	require.Greater(t, shareWaited(func(time.Duration, bool) int64 { return 10 }), 0.9)
	require.Greater(t, shareWaited(func(now time.Duration, _ bool) int64 { return 10 + 20*int64(now/(3*time.Second)%2) }), 0.7, "an uneven load")
}

func TestCallersThatWaitGetNoGaps(t *testing.T) {
	require.Less(t, shareWaited(func(_ time.Duration, waiting bool) int64 {
		if waiting {
			return 10
		}
		return 20
	}), 0.02)
}

func TestQuietQueueGetsNoGaps(t *testing.T) {
	require.Zero(t, shareWaited(func(time.Duration, bool) int64 { return 3 }))
}
