package slowness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// throttled is a node of four cores that runs for 3 ms in every 30.
var throttled = Reading{Write: 15 * ms, Late: 12 * ms, Cores: 0.3, MostCores: 4, Loaded: true}

// Bug 4051
func TestThrottledNodeThatCannotCarryItsShareIsSlowUntilTheThrottleEnds(t *testing.T) {
	c := newCluster(0, 1, 2)
	n := c.nodes[0]
	n.Reading = throttled
	c.run(6 * time.Second)
	require.Equal(t, Verdict{Cause: CPU}, n.verdict)

	n.Loaded = false
	c.run(time.Minute)
	require.Equal(t, Verdict{Cause: CPU}, n.verdict)

	n.Reading = sound
	c.run(10 * time.Second)
	require.Zero(t, n.verdict)
	require.Equal(t, 1, n.spells)
	requireNeverSlow(t, c.nodes[1:])
}

func TestNodeIsNotStarved(t *testing.T) {
	for name, change := range map[string]func(n, peer *node){
		"while it carries its share":  func(n, _ *node) { n.Loaded = false },
		"if it uses the cores it has": func(n, _ *node) { n.Cores, n.MostCores = 0.9, 1 },
		"if it is the busiest":        func(n, _ *node) { n.Cores = 1.5 },
		"if its timers are on time":   func(n, _ *node) { n.Late = ms },
		"if its peers are too":        func(_, peer *node) { peer.Reading = throttled },
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(0, 1, 2)
			c.nodes[0].Reading = throttled
			change(c.nodes[0], c.nodes[1])
			c.run(time.Minute)
			requireNeverSlow(t, c.nodes)
		})
	}
}
