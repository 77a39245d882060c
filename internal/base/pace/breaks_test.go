package pace

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkTakesItsShareOfTheTime(t *testing.T) {
	for share, want := range map[float64]float64{0.25: 0.25, 0.5: 0.5, 1: 0.89, NoBreaks: 1} {
		synctest.Test(t, func(t *testing.T) {
			const steps, stepTime = 1000, 100 * time.Microsecond
			breaks, began := Breaks{Share: func() float64 { return share }}, time.Now()
			for range steps {
				time.Sleep(stepTime)
				breaks.Did(stepsPerLook)
			}
			require.InDelta(t, want, float64(steps*stepTime)/float64(time.Since(began)), 0.01)
		})
	}
}
