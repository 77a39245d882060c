package kvservice_test

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/route"
)

const pageCost, getCost = 5 * time.Millisecond, 100 * time.Microsecond

// oneCore makes node 1 serve one request at a time, and counts the pages.
func (c *cluster) oneCore() (pages *atomic.Int64) {
	core, pages := make(chan struct{}, 1), new(atomic.Int64)
	c.intercept(1, func(req *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
		core <- struct{}{}
		if req.Get != nil {
			time.Sleep(getCost)
		} else {
			time.Sleep(pageCost)
			pages.Add(1)
		}
		<-core
		if req.Export != nil {
			done(&wire.Response{})
		} else {
			done(serve())
		}
	})
	return pages
}

// loop has some callers repeat a call, until stop.
func (c *cluster) loop(callers int, call func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var running sync.WaitGroup
	for range callers {
		running.Go(func() {
			for ctx.Err() == nil {
				call(ctx)
			}
		})
	}
	return func() {
		cancel()
		running.Wait()
	}
}

func TestLongReadsAndGetsOfOneSenderDoNotHoldEachOtherUp(t *testing.T) {
	// A node has a worker for each core. With dozens of those on the scene's one core it is overloaded, and rightly holds gets back.
	const workers = 4
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(workers))
	reads := map[string]func(context.Context, *route.Router){
		"counts": func(ctx context.Context, r *route.Router) { _, _ = kv.New(r).Count(ctx, keys.Users, 0, hlc.Max) },
		"scans": func(ctx context.Context, r *route.Router) {
			kv.New(r).Pages(ctx, keys.Users, kv.ScanOptions{})(func(kv.Page, error) bool { return true })
		},
		"feeds that catch up": func(ctx context.Context, r *route.Router) {
			_, _ = r.Do(ctx, &wire.Request{Key: key("a"), End: key("z"), Export: &wire.Export{Start: 1, End: hlc.Add(1, time.Hour), ChangesOnly: true}})
		},
	}
	senders := map[string]func(*cluster) *route.Router{
		"a client":       func(c *cluster) *route.Router { return c.open(1) },
		"the holder":     func(c *cluster) *route.Router { return c.nodes[1].router },
		"another node's": func(c *cluster) *route.Router { return c.nodes[2].router },
	}
	for what, read := range reads {
		for from, sender := range senders {
			t.Run(what+" from "+from, func(t *testing.T) {
				simulate(t, func(c *cluster) {
					for i := range 300 {
						c.rows[string(key(fmt.Sprint("k", i)))] = &wire.Row{Key: key(fmt.Sprint("k", i)), Timestamp: 1}
					}
					r, pages := sender(c), c.oneCore()
					stop := c.loop(64, func(ctx context.Context) { read(ctx, r) })
					time.Sleep(2 * time.Second)
					// A get waits for the pages that have a worker, and for no others.
					for range 20 {
						require.Less(t, c.mustGet(r, "a"), (workers+2)*pageCost)
					}

					stopGets := c.loop(200, func(ctx context.Context) { _, _ = r.Do(ctx, get("a")) })
					time.Sleep(time.Second / 2)
					before := pages.Load()
					time.Sleep(time.Second / 2)
					require.Greater(t, pages.Load()-before, int64(10), "gets starve no long read")
					stopGets()
					stop()
					c.requireBudgetIsFree()
				})
			})
		}
	}
}
