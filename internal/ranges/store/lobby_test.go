package store_test

import (
	"bytes"
	"context"
	"runtime/pprof"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

func TestCallsThatMeetAHandoffWaitWithoutGoroutines(t *testing.T) {
	for _, stall := range []time.Duration{5 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(stall.String(), func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				const gets = 100
				c.Transfer("k", 1)
				time.Sleep(time.Second)
				c.GetPermits("k")
				c.Stall(1, true)
				answers := make(chan *wire.Response, 1+gets)
				// Any goroutine that is started here inherits the label.
				pprof.Do(t.Context(), pprof.Labels("caller", t.Name()), func(context.Context) {
					done := func(resp *wire.Response) { answers <- resp }
					c.Store(1).SubmitBrief(&wire.Request{Key: Key("k"), TransferLease: &wire.TransferLease{Store: 2}}, done)
					for range gets {
						c.Store(1).SubmitBrief(Get("k", 0), done)
					}
				})
				synctest.Wait()
				var goroutines bytes.Buffer
				require.NoError(c.T, pprof.Lookup("goroutine").WriteTo(&goroutines, 1))
				require.False(c.T, bytes.Contains(goroutines.Bytes(), []byte(t.Name())))
				require.Empty(c.T, answers)

				time.Sleep(stall)
				c.Stall(1, false)
				for range 1 + gets {
					require.EqualValues(c.T, 2, (<-answers).Routes[0].Holder)
				}
			})
		})
	}
}
