package kvservice_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func TestNodeStopsFetchingABlockOnceItsLeaseHasMoved(t *testing.T) {
	simulate(t, func(c *cluster) {
		step := &wire.ImportStep{Import: 1, Step: wire.ImportStep_INGEST, Offer: &wire.Offer{Store: 4, Id: 1, Bytes: 1000}}
		ctx := c.within(time.Minute)
		go func() {
			_, _ = c.nodes[4].router.Do(ctx, &wire.Request{Key: key("a"), End: key("b"), ImportStep: step})
		}()
		time.Sleep(3500 * time.Millisecond)
		require.EqualValues(c.t, 3, c.nodes[1].fetched.Load())

		c.place(key("a"), 2)
		time.Sleep(10 * time.Second)
		require.EqualValues(c.t, 4, c.nodes[1].fetched.Load(), "only the piece that was on its way may follow")
		require.Positive(c.t, c.nodes[2].fetched.Load())
	})
}
