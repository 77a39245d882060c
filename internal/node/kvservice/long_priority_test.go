package kvservice_test

import (
	"context"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/test/known"
)

func TestCountsOfHighPriorityOutrunThoseOfLow(t *testing.T) {
	if known.Issue(t, "Priorities do not order counts and long scans", "high priority has no larger share") {
		return
	}
	const workers, callers = 4, 32
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(workers))
	simulate(t, func(c *cluster) {
		c.oneCore()
		c.nodes[1].budget.Callers.SetRules([]*api.CallerRule{{Name: "high", Priority: api.CallerRule_HIGH}, {Name: "low", Priority: api.CallerRule_LOW}})
		var high, low atomic.Int64
		keepCounting := func(name string, pages *atomic.Int64) (stop func()) {
			r := c.tenant(name, 1).routers[0]
			return c.loop(callers, func(ctx context.Context) {
				if _, err := r.Do(ctx, &wire.Request{Key: key("a"), End: key("z"), Scan: &wire.Scan{Long: true, CountUpTo: hlc.Max}}); err == nil {
					pages.Add(1)
				}
			})
		}
		defer keepCounting("high", &high)()
		defer keepCounting("low", &low)()
		time.Sleep(warmUp)
		high.Store(0)
		low.Store(0)
		time.Sleep(measured)
		require.Greater(t, high.Load(), int64(callers))
		require.Greater(t, high.Load(), 4*low.Load(), "high priority has no larger share")
	})
}
