package slowness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// robbedBeside returns the verdict on a node whose host has taken half of its time for 30 s.
// Of its 14 peers, so many are slow, and idle for want of leases. The rest are sound, and as busy as it is.
func robbedBeside(idle int) Verdict {
	c := newCluster(make([]int, 15)...)
	for _, n := range c.nodes[1 : 1+idle] {
		n.Write, n.Cores = 450*ms, sound.Cores/4
	}
	c.run(5 * time.Second)
	c.nodes[0].Stolen = 500 * ms
	c.run(30 * time.Second)
	return c.nodes[0].verdict
}

func TestRobbedNodeIsFoundWhileMostPeersAreBusy(t *testing.T) {
	require.Equal(t, Verdict{Cause: CPU}, robbedBeside(6))
}

func TestRobbedNodeIsFoundWhileHalfOfItsPeersAreIdle(t *testing.T) {
	require.Equal(t, Verdict{Cause: CPU}, robbedBeside(7))
}

// It has a backlog to apply, which its peers have not (bug 2500).
func TestRobbedNodeStaysSlowWhileTrafficPauses(t *testing.T) {
	c := newCluster(make([]int, 15)...)
	c.nodes[0].Stolen = 500 * ms
	c.run(10 * time.Second)
	for _, n := range c.nodes[1:] {
		n.Cores = sound.Cores / 4
	}
	c.run(time.Minute)
	require.Equal(t, Verdict{Cause: CPU}, c.nodes[0].verdict)

	c.nodes[0].Stolen = 0
	c.run(15 * time.Second)
	require.Equal(t, Verdict{}, c.nodes[0].verdict)
}
