package kvservice_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// Each replica names a newer holder, as when a move's target takes the lease and steps down again and again.
func TestForwardedRequestEndsAtItsDeadline(t *testing.T) {
	simulate(t, func(c *cluster) {
		desc := c.route(key("a")).Range
		var term atomic.Uint64
		term.Store(100)
		for _, store := range []wire.StoreID{1, 2, 3} {
			c.intercept(store, func(_ *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
				time.Sleep(200 * time.Millisecond)
				done(&wire.Response{Redirect: true, Routes: []*wire.Route{{Range: desc, Holder: store%3 + 1, Term: term.Add(1)}}})
			})
		}
		req := &wire.Request{Key: key("a"), Commit: increment("a", 1), TimeoutMs: 500}
		require.NoError(c.t, c.stream().Send(&wire.RequestBatch{Forwarded: []*wire.Request{req}}))
		time.Sleep(time.Second)
		require.Positive(c.t, c.takeRequests())
		time.Sleep(time.Second)
		require.Zero(c.t, c.takeRequests(), "requests after the deadline")
	})
}
