package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// starve gives each of three stores one core, on which a message takes so long, and counts the messages.
func starve(c *Cluster, messageTime time.Duration) *atomic.Int64 {
	var messages atomic.Int64
	cores := map[wire.StoreID]chan struct{}{1: make(chan struct{}, 1), 2: make(chan struct{}, 1), 3: make(chan struct{}, 1)}
	c.SetFilter(func(from, _ wire.StoreID, _ *wire.RangeMessage) bool {
		messages.Add(1)
		cores[from] <- struct{}{}
		time.Sleep(messageTime)
		<-cores[from]
		return true
	})
	return &messages
}

// The work must not grow as the stores get slower, or it would feed itself.
func TestStarvedStoresTakeOneBackWithFewMessages(t *testing.T) {
	const ranges, mostMessages = 300, 20
	Run(t, 3, func(c *Cluster) {
		splitInto(c, ranges)
		require.NoError(t, c.Engine(1).Flush()) // or it would come back without the splits
		c.Crash(1)
		for unheld(c, 2, 3) > 0 || c.Route("k").Holder == 1 {
			time.Sleep(3 * time.Second)
		}
		time.Sleep(sealTime)
		messages := starve(c, 3*time.Millisecond)
		defer c.SetFilter(nil)
		c.Restart(1)
		var slowest time.Duration
		for returned := time.Now(); time.Since(returned) < 10*time.Second; time.Sleep(200 * time.Millisecond) {
			began := time.Now()
			c.Must(Put("k", "v"))
			slowest = max(slowest, time.Since(began))
		}
		t.Logf("%d messages a range, and the slowest write took %v", messages.Load()/ranges, slowest)
		require.False(t, c.Store(1).Unvouched())
		require.Less(t, messages.Load(), int64(mostMessages*ranges))
		require.Less(t, slowest, 2*time.Second)
	})
}

func TestAFailoverTakesTenMessages(t *testing.T) {
	const ranges = 100
	Run(t, 3, func(c *Cluster) {
		splitInto(c, ranges)
		messages := starve(c, 0)
		c.Crash(1)
		time.Sleep(2500 * time.Millisecond)
		require.Zero(t, unheld(c, 2, 3))
		require.LessOrEqual(t, messages.Load(), int64(10*len(c.Store(2).Ranges())))
	})
}
