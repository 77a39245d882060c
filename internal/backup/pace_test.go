package backup

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPacerHoldsWorkToItsRateOnlyWhileClientsAreServed(t *testing.T) {
	var served uint64
	p := &pacer{served: func() uint64 { return served }, rate: func() uint64 { return 1 << 20 }}
	second, now := runtime.GOMAXPROCS(0)<<20, time.Now()
	require.Zero(t, p.charge(second, now))

	served++
	require.Equal(t, time.Second, p.charge(second, now))
	require.Equal(t, 2*time.Second, p.charge(second, now), "exports share the rate")
	served++
	require.Equal(t, time.Second, p.charge(second, now.Add(time.Hour)), "a pause earns no burst")
	require.Zero(t, p.charge(second, now.Add(time.Hour+2*calmAfter)))
}
