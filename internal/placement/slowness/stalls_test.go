package slowness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestNodeThatCouldNotCommitGetsNoLeaseForAMinute(t *testing.T) {
	c := newCluster(0, 0, 0)
	n := c.nodes[0]
	n.Stalls++
	c.run(Look)
	require.Equal(t, Verdict{Cause: Stalls}, n.verdict)
	c.run(2 * time.Minute)
	require.Zero(t, n.verdict)
	require.Greater(t, n.slowFor, time.Minute)
	requireNeverSlow(t, c.nodes[1:])
}
