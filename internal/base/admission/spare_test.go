package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestLongReadsLeaveCoresIdleAndAreNeverStarved(t *testing.T) {
	// With no rest, long reads and all that they cause would take twice the cores.
	const piece, appetite = time.Millisecond, 2
	for others, wanted := range map[float64]float64{0: (1 - keptIdle) / appetite, 0.3: (0.7 - keptIdle) / appetite, 1: leastDuty} {
		bubble.Test(t, func(t *testing.T) {
			var duty float64
			s := Spare{idle: func() float64 { return max(1-others-appetite*duty, 0) }}
			for began := time.Now(); time.Since(began) < 3*time.Second; {
				rest := s.Rest(piece)
				duty = float64(piece) / float64(piece+rest)
				time.Sleep(piece + rest)
			}
			require.InEpsilon(t, wanted, duty, 0.05, others)
			require.Equal(t, longestRest, s.Rest(time.Minute))
		})
	}
}
