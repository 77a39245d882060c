package slowness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// oust has each of some nodes lose leases once a second, for as long as it has any.
func (c *cluster) oust(seconds int, nodes ...*node) {
	for range seconds {
		for _, n := range nodes {
			if !n.verdict.Slow() {
				n.Ousted += 20
			}
		}
		c.run(time.Second)
	}
}

func TestNodeThatKeepsFallingSilentHoldsLeasesEverMoreRarely(t *testing.T) {
	c := newCluster(0, 1, 2, 0, 1, 2)
	silent := c.nodes[0]
	c.oust(3, silent)
	requireNeverSlow(t, c.nodes)
	c.oust(1, silent)
	require.Equal(t, Verdict{Cause: Silences, OnProbation: true}, silent.verdict)
	c.oust(300, silent)
	require.Greater(t, silent.slowFor, 270*time.Second)
	c.run(LongestProbation)
	require.Zero(t, silent.verdict)
	requireNeverSlow(t, c.nodes[1:])
}

func TestNodesThatAllFallSilentKeepTheirLeases(t *testing.T) {
	c := newCluster(0, 1, 2, 0, 1, 2)
	c.oust(60, c.nodes...)
	requireNeverSlow(t, c.nodes)
}
