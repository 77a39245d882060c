package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/ranges/holder"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// H4: the range is never without a young write.
func TestFollowerHoldsBackOnlyYoungRows(t *testing.T) {
	onHedgedRange(t, 3, func(c *Cluster) {
		for i := range 40 {
			value, began := fmt.Sprint(i), time.Now()
			c.Must(Put("hot", value))
			old, young := c.Start(2, hedged(Get("k", 0))), c.Start(2, hedged(Get("hot", 0)))
			require.Equal(t, "old", Value(<-old))
			require.Less(t, time.Since(began), holder.PassTime/2)
			require.Equal(t, value, Value(<-young))
			require.Greater(t, time.Since(began), holder.PassTime)
		}
		// The follower learns of these commits with the next entry, and may take their floor for its mark.
		for i := range 40 {
			began := time.Now()
			for range i {
				began = time.Now()
				c.Must(Put("hot", "again"))
				c.Must(Put("other", "again"))
				time.Sleep(time.Millisecond)
			}
			followerAnswers(c, 2, Get("hot", 0))
			require.True(t, i == 0 || time.Since(began) > holder.PassTime, i)
		}
	})
}
