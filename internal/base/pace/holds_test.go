package pace

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// heldQueue sends a batch each millisecond, which it has held throughout if it may.
type heldQueue struct {
	Holds
	now time.Duration
}

// run returns the share of some time in which batches were held.
func (q *heldQueue) run(total time.Duration, calls func(held bool) int) float64 {
	var spent time.Duration
	for end := q.now + total; q.now < end; {
		held := q.Worthwhile()
		if held {
			q.Held(time.Millisecond)
			spent += time.Millisecond
		}
		q.now += time.Millisecond
		q.Sent(q.now, calls(held))
	}
	return float64(spent) / float64(total)
}

func arrivals(perMillisecond func() float64) func(bool) int {
	random := rand.New(rand.NewPCG(1, 2))
	return func(bool) (calls int) {
		for left := perMillisecond() - random.ExpFloat64(); left > 0; left -= random.ExpFloat64() {
			calls++
		}
		return calls
	}
}

func sixteenWaiters(held bool) int {
	if held {
		return 16
	}
	return 48
}

func TestIndependentArrivalsKeepTheirHolds(t *testing.T) {
	for _, rate := range []float64{5, 12, 300} {
		require.Greater(t, new(heldQueue).run(time.Minute, arrivals(func() float64 { return rate })), 0.95, rate)
	}
	var q heldQueue
	random, rate := rand.New(rand.NewPCG(3, 4)), 0.0
	require.Greater(t, q.run(10*time.Minute, arrivals(func() float64 {
		if random.IntN(50) == 0 {
			rate = 5 + 30*random.Float64()
		}
		return rate
	})), 0.75, "in bursts of about 50 ms")
}

func TestHoldsFollowAProgramThatBeginsAndCeasesToWait(t *testing.T) {
	var q heldQueue
	independent := arrivals(func() float64 { return 10 })
	for range 5 {
		q.run(time.Second, independent)
		require.False(t, q.CallersWait())
		q.run(500*time.Millisecond, sixteenWaiters)
		require.True(t, q.CallersWait())
		require.Less(t, q.run(10*time.Second, sixteenWaiters), 0.02)
	}
}

func TestHoldsAreNotTriedWhileNothingIsHeld(t *testing.T) {
	var h Holds
	for now := time.Millisecond; now < 10*time.Second; now += time.Millisecond {
		h.Sent(now, 1)
		require.True(t, h.Worthwhile())
	}
}
