package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// The quick store loses no time of its own, so it must learn the pace of the answers from the other (bug 2401).
func TestQuickStoreElectsBesideAStarvedOneWithoutAStorm(t *testing.T) {
	const ranges, messageTime, mostMessages = 150, 100 * time.Millisecond, 80
	Run(t, 3, func(c *Cluster) {
		splitInto(c, ranges)
		var messages atomic.Int64
		c.SetFilter(func(from, _ wire.StoreID, _ *wire.RangeMessage) bool {
			messages.Add(1)
			if from == 2 {
				time.Sleep(messageTime)
			}
			return true
		})
		defer c.SetFilter(nil)
		lost := time.Now()
		c.Crash(1)
		for ; unheld(c, 2, 3) > 0; time.Sleep(time.Second) {
			require.Less(t, messages.Load(), int64(mostMessages*ranges), "%d ranges have no holder", unheld(c, 2, 3))
		}
		t.Logf("%d messages a range, in %v", messages.Load()/ranges, time.Since(lost))
	})
}
