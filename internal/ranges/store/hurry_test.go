package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

func TestOnlyAHandoffThatARequestMeetsPassesTheBeat(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		const step = 100 * time.Microsecond
		c.Split("w")
		c.Transfer("w", 3)
		c.Transfer("k", 2)
		// The stores go without gaps for a moment at each multiple of 4 s.
		time.Sleep(time.Until(time.Now().Truncate(4 * time.Second).Add(4 * time.Second)))
		c.Transfer("k", 1)
		c.Delay(step / 10)
		written := 0
		// Writes to the other range, which wait for no answer, have the stores leave gaps between syncs.
		pass := func(d time.Duration) {
			for range d / step {
				written++
				c.Start(3, Put(fmt.Sprint("w", written), ""))
			}
			time.Sleep(d)
		}
		rest := func(milliseconds int) {
			for range milliseconds {
				pass(time.Millisecond)
			}
		}
		await := func(response <-chan *wire.Response) *wire.Response {
			for len(response) == 0 {
				pass(step)
			}
			return <-response
		}
		from, to := wire.StoreID(1), wire.StoreID(2)
		longestHandoff := func(readMeanwhile bool) (longest time.Duration) {
			for phase := range 3 {
				rest(60 + phase)
				began := time.Now()
				moved := c.Start(from, &wire.Request{Key: Key("k"), TransferLease: &wire.TransferLease{Store: to}})
				pass(step)
				if readMeanwhile {
					c.Start(from, Get("k", 0))
				}
				require.Equal(c.T, to, await(moved).Routes[0].Holder)
				pass(step)
				redirected := time.Now()
				require.NotZero(c.T, await(c.Start(to, Get("k", 0))).Timestamp)
				require.Less(c.T, time.Since(redirected), 3*step, "a read waits at the successor")
				from, to, longest = to, from, max(longest, time.Since(began))
			}
			return longest
		}
		rest(600)
		require.Less(c.T, longestHandoff(true), 5*step, "a read waits")
		require.Greater(c.T, longestHandoff(false), time.Millisecond, "nobody waits")
	})
}
