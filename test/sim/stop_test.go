package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Each round of handoffs waits for the disks, so together they take far longer than any one may.
func TestStoppingNodeHandsOffAllItsLeasesHoweverManyItHas(t *testing.T) {
	onStage(t, 3, func(s stage) {
		s.deal(numbered(999))
		time.Sleep(10 * time.Second)
		for _, m := range s.machines {
			m.syncTime.Store(int64(500 * time.Millisecond))
		}
		began := time.Now()
		s.node(2).process.node.Drain(s.within(time.Hour))
		require.Greater(t, time.Since(began), 5*time.Second, "too few leases to show anything")
		require.Zero(t, s.status().Nodes[1].Leases)
	})
}
