package kvservice_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// Bug 2781: commits take 0.3 s however few there are, as behind slow followers. Gets need nothing but the node's memory.
func TestCommitsThatWaitForPeersHoldNoGetBack(t *testing.T) {
	simulate(t, func(c *cluster) {
		r := c.open(1)
		c.nodes[1].store.interceptIsBrief = true
		c.intercept(1, func(req *wire.Request, serve func() *wire.Response, done func(*wire.Response)) {
			if req.Commit == nil {
				done(serve())
			} else {
				time.AfterFunc(300*time.Millisecond, func() { done(serve()) })
			}
		})
		var calls sync.WaitGroup
		took := make([]time.Duration, 600)
		for n := range took {
			name := fmt.Sprint(n)
			calls.Go(func() {
				_, _ = r.Do(c.within(time.Minute), &wire.Request{Key: key(name), Commit: increment(name, 1)})
			})
			calls.Go(func() {
				began := time.Now()
				_, _ = r.Do(c.within(time.Minute), get("cached"))
				took[n] = time.Since(began)
			})
			time.Sleep(5 * time.Millisecond)
		}
		calls.Wait()
		require.Less(c.t, slices.Max(took), 50*time.Millisecond, "a get waited")
	})
}
