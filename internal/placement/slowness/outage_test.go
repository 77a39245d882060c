package slowness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 4050. A node's peers lie in the two other zones, so a lost zone silences half of them.
func TestSlowNodeIsJudgedAmongThePeersThatAreInTouch(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			for _, slowFor := range []time.Duration{0, 20 * time.Second} {
				c := newCluster(0, 1, 2, 0, 1, 2, 2)
				n := c.nodes[0]
				fault.begin(n)
				c.run(slowFor)
				c.nodes[2].frozen, c.nodes[5].frozen, c.nodes[6].frozen = true, true, true
				c.run(time.Minute)
				require.Equal(t, Verdict{Cause: fault.cause}, n.verdict)
				require.Equal(t, 1, n.spells)
				requireNeverSlow(t, c.nodes[1:])

				n.Reading, n.delay = sound, 0
				c.run(15 * time.Second)
				require.Zero(t, n.verdict)
			}
		})
	}
}

func TestNoNodeIsSlowIfAllThatAreLeftAre(t *testing.T) {
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			c := newCluster(0, 1, 2)
			c.nodes[2].frozen = true
			fault.begin(c.nodes[0])
			fault.begin(c.nodes[1])
			c.run(time.Minute)
			requireNeverSlow(t, c.nodes)
		})
	}
}

func TestNodeThatKeepsCrashingIsSlowBesideALostZone(t *testing.T) {
	c := newCluster(0, 1, 2, 1, 2)
	c.nodes[2].frozen, c.nodes[4].frozen = true, true
	for range 2 {
		c.nodes[0].restart()
		c.run(5 * time.Second)
	}
	require.Equal(t, Relapses, c.nodes[0].verdict.Cause)
	requireNeverSlow(t, c.nodes[1:])
}
