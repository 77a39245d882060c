package kvservice_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

func TestRouterStopsInquiringAfterAHolderThatIsOnlySlow(t *testing.T) {
	simulate(t, func(c *cluster) {
		c.place(key("a"), 1, 1, 2, 3)
		r := c.open(1)
		c.mustGet(r, "a")
		var inquiries atomic.Int64
		for store := wire.StoreID(1); store <= 3; store++ {
			c.intercept(store, func(req *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
				if req.Observe != nil {
					inquiries.Add(1)
				}
				// Quick answers keep the usual time short.
				if req.Get != nil && string(req.Key) == string(key("slow")) {
					time.AfterFunc(300*time.Millisecond, func() { done(serve()) })
				} else {
					time.AfterFunc(time.Millisecond, func() { done(serve()) })
				}
			})
		}
		var calls sync.WaitGroup
		eachMillisecond(&calls, 3*time.Second, func(i int) { c.mustGet(r, []string{"a", "a", "a", "slow"}[i%4]) })
		calls.Wait()
		require.Positive(t, inquiries.Load())
		require.Less(t, inquiries.Load(), int64(40))
	})
}
