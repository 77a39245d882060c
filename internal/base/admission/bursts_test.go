package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type stayingCall struct{}

func (stayingCall) Gone() bool { return false }

// shedsAfter sends bursts of 1,000 calls to a node that answers two a millisecond, and returns when the sender began to shed.
func shedsAfter(period time.Duration) (now time.Duration, shed bool) {
	var b Backlog
	w := NewWindow[stayingCall](8*OneCall, func() time.Duration { return now })
	for ; now < time.Minute; now += time.Millisecond {
		if now%period == 0 {
			for range 1000 {
				w.Offer(stayingCall{}, 1, Fresh)
			}
		}
		w.Release(min(w.InFlight(), 2))
		for _, ok := w.Next(); ok; {
			_, ok = w.Next()
		}
		if now%(100*time.Millisecond) == 0 {
			_, flow := w.Tick(b.Order())
			b.Tick(now, flow)
			if b.Order() == Shedding {
				return now, true
			}
		}
	}
	return now, false
}

// P10: bursts that come a little slower than the steps leave more calls waiting at each step than at the last.
func TestBurstsThatAreEachWorkedOffAreNotShed(t *testing.T) {
	for period := 500 * time.Millisecond; period < 700*time.Millisecond; period += 7 * time.Millisecond {
		after, shed := shedsAfter(period)
		require.False(t, shed, "bursts every %v were shed after %v", period, after)
	}
}

func TestBurstsThatPileUpAreShed(t *testing.T) {
	after, _ := shedsAfter(250 * time.Millisecond)
	require.LessOrEqual(t, after, steps*stepTime)
}
