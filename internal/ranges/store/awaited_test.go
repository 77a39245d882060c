package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/ranges/liveness"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// Only store 1 has the whole log, so only it can win, and it has long been campaigning in vain.
func TestRangesServeAsSoonAsTheStoreThatTheyAwaitMayVote(t *testing.T) {
	const ranges = 20
	Run(t, 3, func(c *Cluster) {
		splitInto(c, ranges)
		c.Crash(3)
		c.Crash(2)
		for i := range ranges {
			c.Start(1, Put(fmt.Sprintf("%04d", i), "v"))
		}
		time.Sleep(4 * time.Second)
		c.Restart(2)
		time.Sleep(30 * time.Second)
		require.GreaterOrEqual(t, unheld(c, 1, 2), ranges)
		c.Restart(3)
		time.Sleep(liveness.Period + time.Second)
		require.Zero(t, unheld(c, 1, 2, 3))
	})
}
