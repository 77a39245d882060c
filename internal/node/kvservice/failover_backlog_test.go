package kvservice_test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/tallowmere/waybill/api/wire"
)

// eachMillisecond makes a call in every millisecond of some time, without waiting for the last one.
func eachMillisecond(calls *sync.WaitGroup, d time.Duration, call func(i int)) {
	for i := range int(d / time.Millisecond) {
		calls.Go(func() { call(i) })
		time.Sleep(time.Millisecond)
	}
}

// cutOff makes a store hold each request for a while, and then say that its range has no holder.
func (c *cluster) cutOff(store wire.StoreID) {
	c.intercept(store, func(req *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
		nobody := &wire.Route{Range: c.route(req.Key).Range}
		time.AfterFunc(250*time.Millisecond, func() { done(&wire.Response{Redirect: true, Routes: []*wire.Route{nobody}}) })
	})
}

func TestBacklogThatGrowsAfterAFailoverFailsNoCall(t *testing.T) {
	for name, fail := range map[string]func(*cluster){
		"killed":  func(c *cluster) { c.nodes[1].kill() },
		"silent":  func(c *cluster) { c.silence(1) },
		"cut off": func(c *cluster) { c.cutOff(1) },
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(c *cluster) {
				r := c.open(2)
				c.mustGet(r, "a")
				fail(c)
				c.throttle(3, 2*time.Millisecond) // its caches are cold
				time.AfterFunc(failover, func() { c.place(key("a"), 3) })
				time.AfterFunc(failover+5*time.Second, func() { c.intercept(3, nil) })
				var calls sync.WaitGroup
				var failed atomic.Int64
				eachMillisecond(&calls, failover+6*time.Second, func(int) {
					if _, err := r.Do(c.t.Context(), get("a")); err != nil {
						failed.Add(1)
					}
				})
				calls.Wait()
				assert.Zero(c.t, failed.Load())
				time.Sleep(time.Second)
			})
		})
	}
}

// Such are the commits that need a range of a lost node.
func TestParkedCommitsDoNotHoldUpOtherCalls(t *testing.T) {
	simulate(t, func(c *cluster) {
		r, release := c.open(1), c.keep("a")
		time.AfterFunc(3*time.Second, release)
		var calls sync.WaitGroup
		var late atomic.Int64
		eachMillisecond(&calls, 3*time.Second, func(i int) {
			if i%20 != 0 {
				if c.mustGet(r, "b") > 50*time.Millisecond {
					late.Add(1)
				}
				return
			}
			_, err := r.Commit(c.t.Context(), increment("a", uint64(i+1)))
			assert.NoError(c.t, err)
		})
		calls.Wait()
		assert.Zero(c.t, late.Load())
	})
}

func TestCallsThatWaitForCreditFollowTheLease(t *testing.T) {
	simulate(t, func(c *cluster) {
		const callers = 1000
		r, release := c.open(1), c.keep("a")
		var calls sync.WaitGroup
		var served atomic.Int64
		for range callers {
			calls.Go(func() {
				c.mustGet(r, "a")
				served.Add(1)
			})
		}
		time.Sleep(50 * time.Millisecond)
		assert.Less(c.t, c.takeRequests(), callers/2)
		c.place(key("a"), 3)
		r.Learn(c.route(key("a")))
		time.Sleep(200 * time.Millisecond)
		assert.EqualValues(c.t, callers, served.Load())
		release()
		calls.Wait()
	})
}
