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
func requireRecovery(t *testing.T, disturb func(b *bank, capacity int)) (*bank, float64) {
	b := openBank(startCluster(t))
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
	left := min(float64(b.freshCapacity())/float64(capacity), 1)
	assert.Greater(t, float64(now.reads), slack*left*float64(old.reads), "reads a second, from second %d", after)
	assert.Greater(t, float64(now.txns), slack*left*float64(old.txns), "transactions a second, from second %d", after)
	return b, left * float64(capacity)
}

// freshCapacity measures a new cluster while this one is paused. This one's own capacity would excuse any lasting harm.
func (b *bank) freshCapacity() int {
	for _, n := range b.Nodes {
		require.NoError(b.t, n.Pause())
		defer func() { require.NoError(b.t, n.Resume()) }()
	}
	return openBank(startCluster(b.t)).capacity()
}

func TestThreeTimesTheLoadKeepsGoodputAndMemoryAndLeavesNoTrace(t *testing.T) {
	var burst, memory int
	b, peak := requireRecovery(t, func(b *bank, capacity int) {
		memory = b.peakMiB()
		burst = b.hold(3*capacity, burstSeconds)
	})
	during := b.ratesOf(burst, burstSeconds)
	t.Logf("during: %v; largest node %d MiB, and %d before", during, b.peakMiB(), memory)
	assert.Greater(t, float64(during.txns), slack*0.8**txnShare*peak, "transactions a second in the burst")
	assert.Less(t, b.peakMiB(), memory+256)
}

func TestRestartOfAllNodesLeavesNoTrace(t *testing.T) {
	requireRecovery(t, func(b *bank, _ int) {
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
