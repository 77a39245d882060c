package hlc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

// T4.
func TestOnlyAJumpThatLastsMakesAnythingOld(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const month = 30 * 24 * time.Hour
		var skew time.Duration
		c := NewClock(func() time.Time { return time.Now().Add(skew) })
		run := func(ahead, lasting time.Duration) time.Time {
			for skew = ahead; lasting > 0; lasting -= time.Second {
				time.Sleep(time.Second)
				c.Agree(Agreement{Time: c.Wall(), Limit: Max})
			}
			return Time(c.Steady(month))
		}
		require.Zero(t, run(month, 59*time.Minute).UnixNano(), "the clock may have been wrong from the start")
		require.Equal(t, c.Now(), c.Steady(time.Minute))
		require.WithinDuration(t, run(0, time.Hour), time.Now(), 0)
		require.WithinDuration(t, run(month, 59*time.Minute), time.Now(), 0)
		require.WithinDuration(t, run(month, 2*time.Minute), time.Now().Add(month), 0)
		require.LessOrEqual(t, len(c.past.lows), 2)
	})
}

// T3.
func TestClockFollowsNoTimeThatIsNotAgreed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ahead := time.Hour
		c := NewClock(func() time.Time { return time.Now().Add(ahead) })
		time.Sleep(time.Minute)
		agreed := Timestamp(time.Now().UnixNano())
		c.Agree(Agreement{Time: agreed, Limit: Add(agreed, time.Second)})
		require.False(t, c.Observe(c.Wall()))
		require.Equal(t, agreed, c.Steady(time.Second))
		ahead = 0
		require.Equal(t, agreed, c.Now())
	})
}
