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
