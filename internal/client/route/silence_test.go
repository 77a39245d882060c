package route

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

// A pause that passed for distance would slow the next failover, at each hop.
func TestUnusedLinkSoonForgetsAPause(t *testing.T) {
	s := unattendedSession(t, io.Discard)
	s.unused, s.quiet = unusedTicks+1, 25
	s.sender.asked.Store(1) // The test takes the pings itself.
	s.heard.Store(true)
	s.tick(1)
	require.Equal(t, mostLag, s.lag)
	for range 20 {
		s.heard.Store(s.ping.Swap(false))
		s.tick(1)
	}
	require.Zero(t, s.lag)
}
