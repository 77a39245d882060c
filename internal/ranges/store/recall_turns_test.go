package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// Each message takes its sender so long that catching up in all ranges is seconds of work. Writes must not queue behind it all.
func TestWritesDoNotWaitForAReturnedStoreToCatchUp(t *testing.T) {
	const ranges, messageTime = 600, 500 * time.Microsecond
	Run(t, 3, func(c *Cluster) {
		splitInto(c, ranges)
		c.Crash(1)
		for unheld(c, 2, 3) > 0 || c.Route("k").Holder == 1 {
			time.Sleep(3 * time.Second)
		}
		time.Sleep(sealTime)
		starve(c, messageTime)
		defer c.SetFilter(nil)
		c.Restart(1)
		var slowest time.Duration
		for returned := time.Now(); time.Since(returned) < 10*time.Second; time.Sleep(20 * time.Millisecond) {
			began := time.Now()
			c.Must(Put("k", "v"))
			slowest = max(slowest, time.Since(began))
		}
		t.Log("the slowest write took", slowest)
		require.Less(t, slowest, time.Second)
		require.False(t, c.Store(1).Unvouched())
	})
}
