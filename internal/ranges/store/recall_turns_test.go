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
		loseFirstStore(c)
		_, slowest := returnToStarved(c, messageTime)
		require.Less(t, slowest, time.Second)
		require.False(t, c.Store(1).Unvouched())
	})
}
