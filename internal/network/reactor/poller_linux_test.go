package reactor

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRingJustBeforeARunnerParksIsHeard(t *testing.T) {
	const patience = 20 * time.Second
	p, err := newPoller()
	require.NoError(t, err)
	defer p.close()
	began := time.Now()
	for range 3 {
		p.ring()
		require.Equal(t, 1, p.park(&runner{}, patience))
		require.Less(t, time.Since(began), patience)
	}
}

func TestEachWayOfRestingEndsByItselfAndHearsARing(t *testing.T) {
	p, err := newPoller()
	require.NoError(t, err)
	defer p.close()
	for _, rest := range []Rest{Asleep, Polling, InRounds} {
		p.woke = time.Now()
		require.Zero(t, p.nap(&events{}, time.Now(), pollTime/2, rest))
		p.ring()
		require.Equal(t, 1, p.nap(&events{}, time.Now(), longestNap, rest))
	}
}
