package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const year = 365 * 24 * time.Hour

// jump sets some clocks wrong for a while, and then right again.
func (s stage) jump(by, lasting time.Duration, nodes ...int) {
	for _, n := range nodes {
		s.node(n).skew.Store(int64(by))
	}
	time.Sleep(lasting)
	for _, n := range nodes {
		s.node(n).skew.Store(0)
	}
	time.Sleep(5 * time.Second)
}

func TestHoldersClockAheadHarmsNoRestart(t *testing.T) {
	onStage(t, 3, func(s stage) {
		holder := s.rangeOf("k").Leaseholder
		s.jump(year, 3*time.Second, holder)
		s.terminate(s.node(holder))
		s.node(holder).start(0)
		s.requireServed("k")
		s.powerCut()
		s.requireServed("k")
		require.False(t, s.status().Nodes[holder-1].ClockBad)
	})
}
