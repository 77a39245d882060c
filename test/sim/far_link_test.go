package sim

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// farReadLimit is two and a half round trips of the slow link. A read needs one.
const farReadLimit = 250 * time.Millisecond

// slowestRead sends one node 5,000 requests a second, of which so many in 100 are transactions, each on a key of its own.
// After 0.3 s the node's round trips grow by added.
func (s stage) slowestRead(transactions int, added time.Duration) (slowest time.Duration) {
	const perMillisecond, calm, requests = 5, 1500, 7500
	keys := numbered(3)
	s.spread(keys...)
	require.NoError(s.t, s.put(keys[2]))
	db, ctx := s.handles(1)[0], s.within(2*patience)
	var mu sync.Mutex
	var calls sync.WaitGroup
	began := time.Now()
	for i := range requests {
		due := began.Add(time.Duration(i/perMillisecond) * time.Millisecond)
		time.Sleep(time.Until(due))
		if i == calm {
			s.network.alter(s.pathsOf(s.node(3)), func(p path, sign int) { s.network.distances[p] += time.Duration(sign) * added / 2 })
		}
		calls.Add(1)
		require.NoError(s.t, db.Go(ctx, func(ctx context.Context) {
			defer calls.Done()
			if i%100 < transactions {
				_, err := rewrite(ctx, db, fmt.Sprint(keys[2], "/", i), 0)
				assert.NoError(s.t, err)
				return
			}
			_, err := db.Get(ctx, []byte(keys[2]))
			assert.NoError(s.t, err)
			mu.Lock()
			defer mu.Unlock()
			slowest = max(slowest, time.Since(due))
		}))
	}
	calls.Wait()
	s.t.Log("slowest read:", slowest)
	return slowest
}

func TestReadsAmongTransactionsAreQuickOverAQuickLink(t *testing.T) {
	onStage(t, 3, func(s stage) { require.Less(s.t, s.slowestRead(30, 0), farReadLimit) })
}

func TestReadsAmongTransactionsTakeFewRoundTripsOverASlowLink(t *testing.T) {
	onStage(t, 3, func(s stage) { require.Less(s.t, s.slowestReadOverASlowLink("on"), farReadLimit) })
}

func TestUnhedgedReadsAmongTransactionsTakeFewRoundTripsOverASlowLink(t *testing.T) {
	onStage(t, 3, func(s stage) { require.Less(s.t, s.slowestReadOverASlowLink("off"), farReadLimit) })
}

func (s stage) slowestReadOverASlowLink(hedged string) time.Duration {
	s.set("hedged_reads", hedged)
	s.set("quick_failover", "on")
	time.Sleep(time.Second)
	return s.slowestRead(30, 100*time.Millisecond)
}
