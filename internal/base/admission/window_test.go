package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type numberedCall int

func (numberedCall) Gone() bool { return false }

func TestSweepOfALongQueueIsShortAndFindsAllInTheEnd(t *testing.T) {
	const calls = 20 * sweptCalls
	w := NewWindow[numberedCall](OneCall, func() time.Duration { return 0 })
	require.True(t, w.Try(1, Fresh))
	for n := range numberedCall(calls) {
		require.Equal(t, Wait, w.Offer(n, 1, Fresh))
	}
	wanted := []numberedCall{0, calls / 2, calls - 1}
	var found []numberedCall
	for sweeps := 0; len(found) < len(wanted); sweeps++ {
		require.Less(t, sweeps, 1000)
		looks := 0
		found = append(found, w.Sweep(func(n numberedCall) bool {
			looks++
			return slices.Contains(wanted, n)
		})...)
		require.LessOrEqual(t, looks, sweptCalls)
	}
	require.ElementsMatch(t, wanted, found)
	var last numberedCall
	for range calls - len(wanted) {
		w.Release(1)
		next, ok := w.Next()
		require.True(t, ok && next > last, "the others keep their order")
		last = next
	}
	require.Zero(t, w.Waiting())
}

func TestQueueThatIsMovingIsNotSwept(t *testing.T) {
	w := NewWindow[numberedCall](OneCall, func() time.Duration { return 0 })
	require.True(t, w.Try(1, Fresh))
	for n := range numberedCall(movingTicks) {
		w.Offer(n, 1, Fresh)
	}
	all := func(numberedCall) bool { return true }
	w.Release(1)
	w.Next()
	require.Empty(t, w.Sweep(all))
	w.Tick(OldestFirst)
	require.Len(t, w.Sweep(all), movingTicks-1)
}

// Each call that fails counts as growth, which keeps the order, so shedding those that have credit would never end.
func TestCallThatWaitsOnlyForItsProcessIsNotShed(t *testing.T) {
	var now time.Duration
	w := NewWindow[numberedCall](OneCall, func() time.Duration { return now })
	require.Equal(t, Send, w.Offer(0, 1, Fresh))
	require.Equal(t, Wait, w.Offer(1, 1, Fresh))
	now += standingAfter
	shed, _ := w.Tick(Shedding)
	require.Len(t, shed, 1)
	require.Equal(t, Shed, w.Offer(2, 1, Fresh), "there is no credit")

	w.Release(1)
	behind := new(Process)
	behind.behind.Store(true)
	w.Within(behind)
	require.Equal(t, Wait, w.Offer(3, 1, Fresh))
	shed, _ = w.Tick(Shedding)
	require.Empty(t, shed)
	now += standingAfter
	shed, _ = w.Tick(Shedding)
	require.Len(t, shed, 1, "the process cannot keep up")
}

func TestPacedCallsWaitOnlyForCreditAndAreNeverShed(t *testing.T) {
	var now time.Duration
	w, behind := NewWindow[numberedCall](OneCall, func() time.Duration { return now }), new(Process)
	behind.behind.Store(true)
	w.Within(behind)
	require.Equal(t, Send, w.Offer(0, 1, Paced))
	require.Equal(t, Wait, w.Offer(1, 1, Fresh))
	require.Equal(t, Wait, w.Offer(2, 1, Paced))
	now += standingAfter
	shed, _ := w.Tick(Shedding)
	require.Equal(t, []numberedCall{1}, shed)
	require.Equal(t, Wait, w.Offer(3, 1, Paced))
	for _, want := range []numberedCall{2, 3} {
		w.Release(1)
		next, _ := w.Next()
		require.Equal(t, want, next)
	}
}
