package loadgen

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestPercentileNeverRoundsDown(t *testing.T) {
	l := Latencies{40, 10, 30, 20}
	for p, want := range map[float64]time.Duration{0: 10, 50: 20, 51: 30, 99: 40, 100: 40} {
		require.Equal(t, want, l.Percentile(p), p)
	}
}

func TestOpenLoopKeepsItsRateWhileNoCallReturns(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var returned atomic.Int64
		OpenLoop(t.Context(), time.Now(), 10*time.Second, 200, func(due time.Time) {
			assert.Zero(t, time.Since(due))
			time.Sleep(time.Minute)
			returned.Add(1)
		})
		require.InDelta(t, 2000, returned.Load(), 300)
	})
}

func TestOpenLoopEndsWithItsContext(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		began := time.Now()
		OpenLoop(ctx, began, time.Hour, 100, func(time.Time) {})
		require.Equal(t, time.Second, time.Since(began))
	})
}
