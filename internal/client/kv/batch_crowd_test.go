package kv

import (
	"context"
	"runtime/metrics"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/test/bubble"
)

// wakeUps counts a sample, of about one in eight, of the times that the process's goroutines have been run.
func wakeUps() (n uint64) {
	sample := []metrics.Sample{{Name: "/sched/latencies:seconds"}}
	metrics.Read(sample)
	for _, count := range sample[0].Value.Float64Histogram().Counts {
		n += count
	}
	return n
}

func TestWaitersOfABatchCostNothingUntilTheyLeave(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const waiters, looks = 2000, 200
		var bs batches
		key := []byte("hot")
		b, _ := bs.join(t.Context(), key, nil)
		hasty, giveUp := context.WithCancel(t.Context())
		go bs.join(hasty, key, nil)
		synctest.Wait()
		for range waiters {
			go bs.join(t.Context(), key, nil)
		}
		synctest.Wait()
		lastPlace := func() **waiter {
			bs.mu.Lock()
			defer bs.mu.Unlock()
			return &b.waiting[len(b.waiting)-1]
		}

		before, place := wakeUps(), lastPlace()
		time.Sleep(looks * batchPatience)
		giveUp()
		synctest.Wait()
		require.Less(t, wakeUps()-before, uint64(waiters*looks/8/4), "sampled wake-ups")
		require.Same(t, place, lastPlace(), "the whole queue was moved as its first left")
	})
}
