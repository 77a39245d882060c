package pace

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

func TestQueueIsInOrderButForTheTurnOfOneWhoGaveUp(t *testing.T) {
	for gaveUp, want := range map[bool][]int{false: {0, 1, 3, 4, 5}, true: {0, 5, 1, 4, 3}} {
		bubble.Test(t, func(t *testing.T) {
			q := NewQueue(1)
			require.True(t, q.Enter(t.Context(), nil))
			var order []int
			var callers sync.WaitGroup
			for i := range 6 {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				callers.Go(func() {
					if q.Enter(ctx, nil) {
						order = append(order, i)
						q.Leave(gaveUp)
					}
				})
				time.Sleep(time.Millisecond)
				if i == 2 {
					cancel()
				}
			}
			q.Leave(false)
			callers.Wait()
			require.Equal(t, want, order)
		})
	}
}

func TestQueueLosesNoTurnToACallerThatLeavesAsItComes(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		q := NewQueue(1)
		for range 200 {
			require.True(t, q.Enter(t.Context(), nil))
			stop := make(chan struct{})
			var caller sync.WaitGroup
			caller.Go(func() {
				if q.Enter(t.Context(), stop) {
					q.Leave(false)
				}
			})
			time.Sleep(time.Millisecond)
			close(stop)
			q.Leave(false)
			caller.Wait()
			require.Equal(t, 1, q.free)
		}
	})
}
