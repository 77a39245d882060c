package pace

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/cores"
)

func TestThrottleHoldsWorkToItsRateOnlyWhileClientsAreServed(t *testing.T) {
	idle := time.Minute
	p := NewThrottle(func() time.Duration { return idle }, func() uint64 { return 1 << 20 })
	second, now := runtime.GOMAXPROCS(0)<<20, time.Now()
	require.Zero(t, p.charge(second, now))

	idle = time.Millisecond
	require.Equal(t, time.Second, p.charge(second, now))
	require.Equal(t, 2*time.Second, p.charge(second, now), "callers share the rate")
	require.Equal(t, time.Second, p.charge(second, now.Add(time.Hour)), "a pause earns no burst")
	idle = 2 * calmAfter
	require.Zero(t, p.charge(second, now.Add(time.Hour)))
}

func TestUrgentWorkPassesOtherWorkAndSlowsIt(t *testing.T) {
	other := NewThrottle(func() time.Duration { return 0 }, func() uint64 { return 1 << 20 })
	urgent, second, now := other.Urgent(), cores.Available()<<20, time.Now()
	require.Equal(t, 10*time.Second, other.charge(10*second, now))
	require.Equal(t, 4*time.Second, urgent.charge(4*second, now))
	require.Equal(t, 14*time.Second, other.charge(second, now))
}
