package pace_test

import (
	"slices"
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
	require.Less(t, shareWaited(func(_ time.Duration, waiting bool) int64 { return halved(waiting) }), 0.02)
}

func TestQuietQueueGetsNoGaps(t *testing.T) {
	require.Zero(t, shareWaited(func(time.Duration, bool) int64 { return 3 }))
}

// halved is the load of callers that wait for their answers.
func halved(waiting bool) int64 {
	if waiting {
		return 10
	}
	return 20
}

func TestCallersThatWaitLoseLittleWheneverTheyBegin(t *testing.T) {
	for begin := time.Second; begin < 1400*time.Millisecond; begin += 10 * time.Millisecond {
		var slowed time.Duration
		shareWaited(func(now time.Duration, waiting bool) int64 {
			if now < begin {
				return 1
			}
			if waiting && now < begin+3*time.Second {
				slowed += time.Millisecond
			}
			return halved(waiting)
		})
		require.Less(t, slowed, 50*time.Millisecond, "from %v on", begin)
	}
}

// A short pause may cost them a whole trial, but no verdict for gaps.
func TestCallersThatWaitLoseLittleAfterAPause(t *testing.T) {
	for from := 4 * time.Second; from < 4600*time.Millisecond; from += 20 * time.Millisecond {
		for to := from; to < from+400*time.Millisecond; to += 20 * time.Millisecond {
			var g pace.Governor
			var slowed time.Duration
			for now, waiting := time.Duration(0), false; now < 8*time.Second; now += 2 * time.Millisecond {
				if from <= now && now < to {
					continue
				}
				waiting = g.Waits(now, 2*halved(waiting), 2*time.Millisecond)
				if waiting {
					slowed += 2 * time.Millisecond
				}
			}
			require.Less(t, slowed, 300*time.Millisecond, "with a pause from %v to %v", from, to)
		}
	}
}

// Callers that wait take over from independent ones, at the same rate. The gaps of any one node slow them as much as those of all.
func TestNodesGiveUpTheirGapsTogether(t *testing.T) {
	const change = 10 * time.Second
	var nodes [3]pace.Governor
	var waiting [3]bool
	var slowed time.Duration
	for now := time.Duration(0); now < time.Minute; now += time.Millisecond {
		held := now >= change && slices.Contains(waiting[:], true)
		for i := range nodes {
			if now > time.Duration(i)*1100*time.Millisecond {
				waiting[i] = nodes[i].Waits(now, halved(held || now < change), 2*time.Millisecond)
			}
		}
		if held {
			slowed += time.Millisecond
		}
	}
	require.Less(t, slowed, 5*time.Second)
}

func TestClockThatGoesBackProlongsNoVerdict(t *testing.T) {
	var g pace.Governor
	waiting := false
	for now := time.Hour; now < time.Hour+time.Second; now += time.Millisecond {
		waiting = g.Waits(now, halved(waiting), 2*time.Millisecond)
	}
	require.False(t, waiting)
	for now := time.Duration(0); now < time.Second; now += time.Millisecond {
		waiting = g.Waits(now, 20, 2*time.Millisecond)
	}
	require.True(t, waiting)
}

func TestOneFailureAmongPassedTrialsShowsNoWaitingCallers(t *testing.T) {
	shown := func(from, to time.Duration) (ever bool) {
		var g pace.Governor
		for now, waiting := time.Duration(0), false; now < 20*time.Second; now += time.Millisecond {
			waiting = g.Waits(now, halved(waiting && from <= now && now < to), 2*time.Millisecond)
			ever = ever || g.CallersWait()
		}
		require.False(t, g.CallersWait(), "after they have gone")
		return ever
	}
	require.True(t, shown(0, time.Second))
	require.False(t, shown(4*time.Second, 5*time.Second))
	require.True(t, shown(4*time.Second, 10*time.Second))
}
