//go:build linux

package overload

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	// The old rate must be back recoverySeconds after the cause has gone. Each rate is taken over judgedSeconds.
	recoverySeconds = 5
	judgedSeconds   = 3
	burstSeconds    = 10
	// Rates may fall this short, since the machine's other work can change between two of them.
	slack = 0.7
)

// requireRecovery sends 60% of the cluster's capacity before and after a disturbance. It returns that capacity, or
// what is left of it at the end if the machine has grown busier.
func requireRecovery(t *testing.T, start func(*testing.T) *cluster, disturb func(b *bank, capacity int)) (*bank, float64) {
	b := openBank(start(t))
	capacity := b.capacity()
	t.Logf("capacity: %d calls a second", capacity)
	usual := capacity * 6 / 10
	b.rate.Store(int64(usual))
	var before, after int
	b.send(func() {
		before = b.hold(usual, judgedSeconds)
		disturb(b, capacity)
		after = b.hold(usual, recoverySeconds+judgedSeconds) + recoverySeconds
	})
	old, now := b.ratesOf(before, judgedSeconds), b.ratesOf(after, judgedSeconds)
	t.Logf("before: %v", old)
	t.Logf("after: %v", now)
	left := min(float64(b.freshCapacity(start))/float64(capacity), 1)
	assert.Greater(t, float64(now.reads), slack*left*float64(old.reads), "reads a second, from second %d", after)
	assert.Greater(t, float64(now.txns), slack*left*float64(old.txns), "transactions a second, from second %d", after)
	return b, left * float64(capacity)
}

// freshCapacity measures a new cluster while this one is paused. This one's own capacity would excuse any lasting harm.
func (b *bank) freshCapacity(start func(*testing.T) *cluster) int {
	for _, n := range b.Nodes {
		require.NoError(b.t, n.Pause())
		defer func() { require.NoError(b.t, n.Resume()) }()
	}
	return openBank(start(b.t)).capacity()
}

// requireBurstLeavesNoTrace also requires a share of the peak's transactions during the burst.
func requireBurstLeavesNoTrace(t *testing.T, start func(*testing.T) *cluster, share float64) {
	var burst, memory int
	b, peak := requireRecovery(t, start, func(b *bank, capacity int) {
		memory = b.peakMiB()
		burst = b.hold(3*capacity, burstSeconds)
	})
	during := b.ratesOf(burst, burstSeconds)
	t.Logf("during: %v; largest node %d MiB, and %d before", during, b.peakMiB(), memory)
	assert.Greater(t, float64(during.txns), share**txnShare*peak, "transactions a second in the burst")
	assert.Less(t, b.peakMiB(), memory+256)
}

// It is the nodes that cannot keep up.
func TestThreeTimesTheLoadKeepsGoodputAndMemoryAndLeavesNoTrace(t *testing.T) {
	requireBurstLeavesNoTrace(t, func(t *testing.T) *cluster {
		c := startCluster(t)
		c.yield()
		return c
	}, slack*0.8)
}

// Making and failing the excess takes most of the clients' share of the cores, so little is left for the other calls.
func TestBurstInAClientThatIsShortOfCPULeavesNoTrace(t *testing.T) {
	shareCores(t)
	requireBurstLeavesNoTrace(t, startCluster, 0.1)
}

func TestRestartOfAllNodesLeavesNoTrace(t *testing.T) {
	requireRecovery(t, startCluster, func(b *bank, _ int) {
		for _, n := range b.Nodes {
			n.Kill()
		}
		b.hold(int(b.rate.Load()), 3)
		for _, n := range b.Nodes {
			require.NoError(t, n.Start())
		}
		for _, n := range b.Nodes {
			require.NoError(t, n.AwaitReady(t.Context()))
		}
	})
}
