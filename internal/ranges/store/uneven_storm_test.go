package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/test/known"
)

// The quick store loses no time of its own, so nothing slows its campaigns to the pace of the answers.
func TestQuickStoreElectsBesideAStarvedOneWithoutAStorm(t *testing.T) {
	if known.Issue(t, "A failover can take minutes if one of the two nodes left is starved", "ranges have no holder") {
		return
	}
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
		c.Crash(1)
		for ; unheld(c, 2, 3) > 0; time.Sleep(time.Second) {
			require.Less(t, messages.Load(), int64(mostMessages*ranges), "%d ranges have no holder", unheld(c, 2, 3))
		}
	})
}
