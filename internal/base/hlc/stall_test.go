package hlc

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A clock that has observed a timestamp ahead of its wall clock stands still. A wait for the very next
// timestamp must not spin until it moves again.
func TestWaitForAStalledClockDoesNotSpin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readings := 0
		c := NewClock(func() time.Time {
			readings++
			require.Less(t, readings, 10_000)
			return time.Now()
		})
		ahead := Add(c.Wall(), MaxOffset)
		require.True(t, c.Observe(ahead))
		require.NoError(t, c.Await(t.Context(), ahead+1))
	})
}
