package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// withVoucher4 runs a test in which stores 1 and 2 would name store 4 as their voucher. It has no replica of "k".
func withVoucher4(t *testing.T, test func(*Cluster)) {
	Run(t, 5, func(c *Cluster) {
		c.Must(Put("k", "acknowledged"))
		c.Split("m")
		c.ChangeReplicas("m", 4, 3)
		time.Sleep(failoverTime)
		test(c)
	})
}

// R6: some store has been running at every moment, so there was no recovery.
func TestCleanRestartBesideADeadStoreOutlastsTheRestartsOfOthers(t *testing.T) {
	for _, restarted := range [][]wire.StoreID{{4}, {4, 2}, {2, 4, 2}} {
		t.Run(fmt.Sprint(restarted), func(t *testing.T) {
			withVoucher4(t, func(c *Cluster) {
				c.Crash(5) // It would be a keeper.
				c.Crash(3)
				c.Stop(1)
				for _, id := range restarted {
					c.Stop(id)
					c.Restart(id)
					time.Sleep(failoverTime)
				}
				c.Restart(1)
				requireAcknowledged(c)
			})
		})
	}
}

// R6: neither the voucher nor store 3 hears the first run after the stop, so both would pass a copy of the stopped disk.
func TestOnlyAllOfARangesPeersStandInForTheVoucher(t *testing.T) {
	withVoucher4(t, func(c *Cluster) {
		c.Transfer("k", 2)
		c.Sever(1, 3, true)
		c.Stop(1)
		putBack := c.CopyDisk(1)
		c.Sever(1, 4, true)
		c.Restart(1)
		time.Sleep(sealTime)
		c.Cut(3, true)
		_, unwritten := c.DoWithin(sealTime, Put("k", "later"))
		c.Crash(2)
		putBack()
		c.Cut(3, false)
		eachPair([]wire.StoreID{1}, []wire.StoreID{3, 4}, c.Sever, false)
		c.Restart(1)
		if r, err := c.DoWithin(sealTime, Get("k", 0)); err == nil && unwritten == nil {
			require.Equal(c.T, "later", Value(r))
		}
	})
}

// R6: stores 2 and 3 have stood in for the voucher, which has not heard of that run.
func TestVoucherAloneResumesNoReplica(t *testing.T) {
	withVoucher4(t, func(c *Cluster) {
		id := c.Route("k").Range.Id
		c.Sever(1, 3, true)
		c.Stop(1)
		putBack := c.CopyDisk(1)
		c.Sever(1, 3, false)
		c.Cut(4, true)
		c.Restart(1)
		time.Sleep(sealTime)
		require.True(c.T, c.Store(1).Vouched(id))
		putBack()
		c.Cut(2, true)
		c.Cut(3, true)
		c.Cut(4, false)
		c.Restart(1)
		time.Sleep(sealTime)
		require.False(c.T, c.Store(1).Vouched(id))
	})
}

func TestStoreWhoseVoucherIsMissingTakesANewReplica(t *testing.T) {
	withVoucher4(t, func(c *Cluster) {
		c.Split("k")
		c.Transfer("k", 2)
		c.ChangeReplicas("k", 5, 1)
		c.Sever(1, 3, true)
		c.Stop(1)
		c.Sever(1, 3, false)
		c.Crash(4)
		c.Restart(1)
		d := c.Route("k").Range
		_, err := c.Do(&wire.Request{Key: Key("k"), ChangeReplicas: &wire.ChangeReplicas{Add: 1, Remove: 5, Generation: d.Generation}})
		require.True(c.T, err == nil && c.Store(1).Vouched(d.Id), "store 1 has no part in the range")
	})
}

// R6: all were down at once, so store 3 may have been recovered. Store 4 misses nobody, and that proves nothing.
func TestStoreThatMissesNobodyResumesNoOtherAfterAShutdown(t *testing.T) {
	withVoucher4(t, func(c *Cluster) {
		for _, id := range []wire.StoreID{5, 3, 1, 2, 4} {
			c.Stop(id)
		}
		for _, id := range []wire.StoreID{1, 2, 4} {
			c.Restart(id)
		}
		c.Must(Put("m", "v"))
		_, err := c.Do(Get("k", 0))
		require.Error(c.T, err)
	})
}
