package admission

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

// stallOf has one node that lags, beside one that gets so many calls and keeps up.
func stallOf(waiting, prompt int) (stall Stall) {
	stall.Add(1, waiting)
	stall.Add(prompt, 0)
	return stall
}

func TestStalledCallsGetSparePlaces(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s, finish := NewStarter(), make(chan struct{})
		s.running = make(chan struct{}, 1)
		require.True(t, s.Go(t.Context(), func(ctx context.Context) { <-ctx.Done() }))
		hold := func(context.Context) {
			select {
			case <-finish:
			case <-t.Context().Done():
			}
		}
		fill := func() (started int) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			for s.Go(ctx, hold) {
				started++
			}
			return started
		}
		s.Tick(stallOf(5, 2))
		require.Equal(t, 5, fill())

		s.Tick(stallOf(50, 2))
		require.Zero(t, fill(), "a caller has had to wait")

		time.AfterFunc(time.Second/2, func() { finish <- struct{}{} })
		require.Equal(t, 1, fill(), "a spare place is passed on")

		s.Tick(Stall{})
		time.AfterFunc(time.Second/2, func() { finish <- struct{}{} })
		require.Zero(t, fill(), "but not once the stall is over")
	})
}

func TestSparePlacesAreBounded(t *testing.T) {
	s := NewStarter()
	s.Tick(stallOf(50, 1))
	require.Zero(t, s.spare.Load(), "half of the calls are for the node that lags")
	s.Tick(stallOf(2*MaxStalled, 2))
	require.EqualValues(t, MaxStalled, s.spare.Load())
	for range 200 {
		s.Tick(Stall{})
	}
	require.Zero(t, s.spare.Load())
}
