package cores

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// run gives a governor work for a time, of which it does as much as its threads allow.
func run(g *governor, d time.Duration, cores float64) (threads int) {
	for elapsed := time.Duration(0); elapsed < d; {
		period := g.period()
		g.observe(period, time.Duration(min(cores, float64(g.threads))*float64(period)), 0)
		elapsed += period
	}
	return g.threads
}

func TestThreadsFollowTheLoad(t *testing.T) {
	g := newGovernor(12)
	require.Equal(t, 12, run(g, time.Minute, 0.01), "an idle process is ready for a burst")
	require.Equal(t, time.Second, g.period())
	require.Equal(t, 2, run(g, 3*time.Second, 0.5))
	require.Equal(t, 3, run(g, time.Second, 2))
	require.Equal(t, 12, run(g, 100*time.Millisecond, 20), "a burst gets every core quickly")
	require.Equal(t, 5, run(g, time.Second, 4))
	require.Equal(t, 12, run(g, time.Second, 0))
}

func TestGoroutinesThatWaitGetMoreThreadsHoweverLittleCPUIsUsed(t *testing.T) {
	g := newGovernor(12)
	require.Equal(t, 2, run(g, 3*time.Second, 0.5))
	g.observe(busyPeriod, busyPeriod/2, 0.1)
	require.Equal(t, 3, g.threads)
}
