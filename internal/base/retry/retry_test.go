package retry

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

var errDown = errors.New("down")

func TestDelaysDoubleUpToTheirBoundAndDiffer(t *testing.T) {
	p := Policy{First: 10 * time.Millisecond, Max: time.Second}
	for failures, bound := range map[int]time.Duration{1: p.First, 2: 2 * p.First, 4: 8 * p.First, 8: p.Max, 1 << 30: p.Max} {
		seen := map[time.Duration]bool{}
		for range 100 {
			delay := p.Delay(failures)
			require.GreaterOrEqual(t, delay, bound/2)
			require.LessOrEqual(t, delay, bound)
			seen[delay] = true
		}
		require.Greater(t, len(seen), 50)
	}
}

func TestDoEndsWithAFinalErrorOrItsPatience(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		p, attempts, began := Policy{First: time.Millisecond, Max: time.Second, Patience: time.Minute}, 0, time.Now()
		fail := func() error { attempts++; return errDown }
		require.ErrorIs(t, p.Do(t.Context(), func(error) bool { return false }, fail), errDown)
		require.Equal(t, 1, attempts)
		require.ErrorIs(t, p.Do(t.Context(), nil, fail), errDown)
		require.Equal(t, time.Minute, time.Since(began))
		require.Greater(t, attempts, 60)
	})
}

func TestAnOutageIsNotMultipliedAndItsBacklogDrainsAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const callers, burst, perSecond, outage = 5000, 100, 20, 10
		p := Policy{First: time.Millisecond, Max: 100 * time.Millisecond, Budget: NewBudget(burst, perSecond)}
		var attempts atomic.Int64
		var calls sync.WaitGroup
		back := time.Now().Add(outage * time.Second)
		for range callers {
			calls.Go(func() {
				assert.NoError(t, p.Do(t.Context(), nil, func() error {
					if time.Now().Before(back) {
						attempts.Add(1)
						return errDown
					}
					time.Sleep(10 * time.Millisecond)
					return nil
				}))
			})
		}
		calls.Wait()
		require.LessOrEqual(t, attempts.Load(), int64(callers+burst+outage*perSecond))
		require.Less(t, time.Since(back), time.Second)
	})
}

func TestCallersThatGaveUpLeaveNoDebt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := NewBudget(1, 10)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var calls sync.WaitGroup
		for range 1000 {
			calls.Go(func() { b.Spend(ctx) })
		}
		calls.Wait()
		began := time.Now()
		require.True(t, b.Spend(t.Context()))
		require.LessOrEqual(t, time.Since(began), 100*time.Millisecond)
	})
}

func TestTrickleGoesOnThoughNoCallerStaysForAWholeStep(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const perSecond, patience = 10, 30 * time.Millisecond
		b := NewBudget(0, perSecond)
		var spent atomic.Int64
		var calls sync.WaitGroup
		for range 1050 {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), patience)
				defer cancel()
				if b.Spend(ctx) {
					spent.Add(1)
				}
			})
			time.Sleep(time.Millisecond)
		}
		calls.Wait()
		require.EqualValues(t, perSecond, spent.Load())
	})
}
