package route

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A pause that passed for distance would slow the next failover, at each hop.
func TestUnusedLinkSoonForgetsAPause(t *testing.T) {
	s := &session{link: &link{router: &Router{}}, wake: make(chan struct{}, 1), unused: unusedTicks + 1, quiet: 25}
	s.heard.Store(true)
	s.tick(1)
	require.Equal(t, mostLag, s.lag)
	for range 20 {
		s.heard.Store(s.ping.Swap(false))
		s.tick(1)
	}
	require.Zero(t, s.lag)
}
