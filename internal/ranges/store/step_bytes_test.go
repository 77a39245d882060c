// The race detector takes half a minute over these 48 MiB.
//go:build !race

package store_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// An engine that cannot flush takes one large batch, and perhaps a second, so its buffers show how large they are.
func TestABacklogInManyRangesIsStagedInPieces(t *testing.T) {
	t.Parallel()
	const ranges, valueBytes = 16, 3 << 20
	Run(t, 3, func(c *Cluster) {
		for i := range ranges {
			c.Split(laggingKey(i))
			c.Transfer(laggingKey(i), 1)
		}
		time.Sleep(2 * time.Second)
		var untold atomic.Bool
		notices := make(chan *wire.RangeMessage, ranges)
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool {
			if to != 3 || !m.Notice || !untold.Load() {
				return true
			}
			notices <- m.CloneVT()
			return false
		})
		untold.Store(true)
		var all []*wire.RangeMessage
		for i := range ranges {
			c.Must(Put(laggingKey(i), strings.Repeat("v", valueBytes)))
			all = append(all, <-notices)
		}
		untold.Store(false)

		c.StallEngine(3, true)
		defer c.StallEngine(3, false)
		c.Store(3).Deliver(1, all)
		time.Sleep(50 * time.Millisecond)
		buffered := c.Engine(3).Metrics().BufferBytes
		require.Greater(t, buffered, int64(valueBytes))
		require.Less(t, buffered, int64(ranges*valueBytes*2/3))
	})
}
