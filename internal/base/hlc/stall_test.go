package hlc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

// A clock that has observed a timestamp ahead of its wall clock stands still. A wait for the very next
// timestamp must not spin until it moves again.
func TestWaitForAStalledClockDoesNotSpin(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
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
