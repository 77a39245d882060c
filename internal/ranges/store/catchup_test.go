package store_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

const laggingRanges, missedEntries = 8, 2000

func laggingKey(i int) string { return fmt.Sprint("range", i) }

// lagBehind has store 3 miss many entries of several ranges that store 1 holds.
func lagBehind(c *Cluster) {
	for i := range laggingRanges {
		c.Split(laggingKey(i))
		c.Transfer(laggingKey(i), 1)
	}
	time.Sleep(time.Second) // Store 3 applies the splits. A range that it lacked would wait for its left neighbour, not for its turn.
	c.Cut(3, true)
	time.Sleep(3 * time.Second)
	for i := range laggingRanges {
		var answers []<-chan *wire.Response
		for n := range missedEntries {
			answers = append(answers, c.Start(1, Put(fmt.Sprint(laggingKey(i), "/", n), "v")))
		}
		for _, answer := range answers {
			require.Nil(c.T, (<-answer).Error)
		}
	}
}

func TestAStoreThatReturnsCatchesUpARangeAtATime(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		lagBehind(c)
		var mu sync.Mutex
		began := map[uint64]time.Time{}
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			mu.Lock()
			defer mu.Unlock()
			if _, known := began[m.Range]; !known && to == 3 && len(m.Entries) > 1 {
				began[m.Range] = time.Now()
			}
			return true
		})
		c.Cut(3, false)
		var first, last time.Time
		for i := range laggingRanges {
			c.Transfer(laggingKey(i), 3)
			require.Equal(t, "v", Value(c.Must(Get(fmt.Sprint(laggingKey(i), "/", missedEntries-1), 0))))
			id := c.Route(laggingKey(i)).Range.Id
			mu.Lock()
			if at := began[id]; i == 0 || at.Before(first) {
				first = at
			}
			if began[id].After(last) {
				last = began[id]
			}
			mu.Unlock()
		}
		require.InDelta(t, 0.28, last.Sub(first).Seconds(), 0.1, "16,000 entries at 50,000 a second")
	})
}

func TestAFollowerThatMissedAnAppendStandsInForOneThatFails(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Transfer("a", 1)
		c.Must(Put("a", "0"))
		var deaf atomic.Uint32
		c.SetFilter(func(_, to wire.StoreID, _ *wire.RangeMessage) bool { return to != deaf.Load() })
		deaf.Store(3)
		c.Must(Put("a", "1"))
		deaf.Store(0)
		c.Must(Put("a", "2"))
		deaf.Store(2)
		began := time.Now()
		require.Nil(t, (<-c.Start(1, Put("a", "3"))).Error)
		require.Less(t, time.Since(began), 300*time.Millisecond)
	})
}
