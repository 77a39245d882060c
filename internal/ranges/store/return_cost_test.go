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

// loseFirstStore crashes store 1, and waits until the others have settled without it.
func loseFirstStore(c *Cluster) {
	c.Crash(1)
	for unheld(c, 2, 3) > 0 || c.Route("k").Holder == 1 {
		time.Sleep(3 * time.Second)
	}
	time.Sleep(sealTime)
}

// returnToStarved restarts store 1, and writes to one range for ten seconds.
func returnToStarved(c *Cluster, messageTime time.Duration) (messages int64, slowest time.Duration) {
	sent := starve(c, messageTime)
	defer c.SetFilter(nil)
	c.Restart(1)
	for returned := time.Now(); time.Since(returned) < 10*time.Second; time.Sleep(40 * messageTime) {
		began := time.Now()
		c.Must(Put("k", "v"))
		slowest = max(slowest, time.Since(began))
	}
	c.T.Logf("%d messages, and the slowest write took %v", sent.Load(), slowest)
	return sent.Load(), slowest
}

// The work must not grow as the stores get slower, or it would feed itself.
func TestStarvedStoresTakeOneBackWithFewMessages(t *testing.T) {
	const ranges, mostMessages = 300, 20
	Run(t, 3, func(c *Cluster) {
		splitInto(c, ranges)
		require.NoError(t, c.Engine(1).Flush()) // or it would come back without the splits
		loseFirstStore(c)
		messages, slowest := returnToStarved(c, 3*time.Millisecond)
		require.False(t, c.Store(1).Unvouched())
		require.Less(t, messages, int64(mostMessages*ranges))
		require.Less(t, slowest, 2*time.Second)
	})
}

// Each range comes back only after the one that it split from, so those that are still missing must not keep the turns.
func TestStoreThatHasLostItsLastSplitsGetsThemBackSoon(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		splitInto(c, 300)
		loseFirstStore(c)
		c.Restart(1)
		began := time.Now()
		defer func() { t.Log("that took", time.Since(began)) }()
		for ; len(c.Store(1).Ranges()) < len(c.Store(2).Ranges()); time.Sleep(100 * time.Millisecond) {
			require.Less(t, time.Since(began), 30*time.Second)
		}
	})
}

// The filter would charge each permit that rides in a packet as a message of its own, and that takes half as long again.
func TestStarvedStoresTakeOneBackThatHasLostItsLastSplits(t *testing.T) {
	RunOnSupport(t, 3, func(c *Cluster) {
		splitInto(c, 300)
		loseFirstStore(c)
		messages, slowest := returnToStarved(c, 3*time.Millisecond)
		require.Less(t, messages, int64(20*300))
		require.Less(t, slowest, time.Second)
		require.Zero(t, len(c.Store(2).Ranges())-len(c.Store(1).Ranges()), "ranges are missing")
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
