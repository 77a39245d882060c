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

// requireRecovery sends 60% of the cluster's capacity before and after a disturbance.
func requireRecovery(t *testing.T, disturb func(b *bank, capacity int)) *bank {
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
	oldReads, oldTxns := b.promptRate(before, judgedSeconds)
	reads, txns := b.promptRate(after, judgedSeconds)
	assert.GreaterOrEqual(t, float64(reads), slack*float64(oldReads), "reads a second, from second %d", after)
	assert.GreaterOrEqual(t, float64(txns), slack*float64(oldTxns), "transactions a second, from second %d", after)
	return b
}

func TestThreeTimesTheLoadKeepsGoodputAndMemoryAndLeavesNoTrace(t *testing.T) {
	var peak, burst, memory int
	b := requireRecovery(t, func(b *bank, capacity int) {
		peak, memory = capacity, b.peakMiB()
		burst = b.hold(3*capacity, burstSeconds)
	})
	reads, txns := b.promptRate(burst+1, burstSeconds-1)
	t.Logf("goodput in the burst: %d reads and %d transactions a second; largest node %d MiB, and %d before", reads, txns, b.peakMiB(), memory)
	assert.Greater(t, float64(txns), slack*0.8**txnShare*float64(peak), "transactions a second in the burst")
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
