package store_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/ranges/liveness"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// onFiveVoters has "k" hold "old" on the first five stores, of which the first is the holder. Stores 2 and 3 share a zone, as do 4 and 5.
func onFiveVoters(t *testing.T, stores int, test func(*Cluster)) {
	Run(t, stores, func(c *Cluster) {
		c.SetZone("a", 2, 3)
		c.SetZone("b", 4, 5)
		c.ChangeReplicas("k", 4, 0)
		c.ChangeReplicas("k", 5, 0)
		c.Must(Put("k", "old"))
		time.Sleep(failoverTime)
		test(c)
	})
}

// R6: four of five vote, but the two that had the write have both forgotten it.
func TestZoneOfOldDisksMakesNoMajorityOfFive(t *testing.T) {
	onFiveVoters(t, 5, func(c *Cluster) {
		c.Cut(4, true)
		c.Cut(5, true)
		putBack2, putBack3 := c.CopyDisk(2), c.CopyDisk(3)
		c.Must(Put("k", "acknowledged"))
		c.Crash(1)
		putBack2()
		putBack3()
		c.Restart(2)
		c.Restart(3)
		c.Cut(4, false)
		c.Cut(5, false)
		requireWait(c, 2)
		c.Restart(1)
		for _, id := range []wire.StoreID{2, 3} {
			if awaitOld(c, id) {
				c.Abandon(id)
			}
		}
		requireAcknowledged(c)
	})
}

func TestFiveVotersGoOnWithoutOneAfterRestartsInDifferentZones(t *testing.T) {
	onFiveVoters(t, 5, func(c *Cluster) {
		c.Must(Put("k", "acknowledged"))
		for _, id := range []wire.StoreID{1, 2, 4} {
			c.Crash(id)
		}
		c.Restart(2)
		c.Restart(4)
		requireAcknowledged(c)
	})
}

// R6: store 2 votes for store 3 and is put back. The holder vouches for it, and commits with it. Then store 5 votes too.
func TestForgottenVoteElectsNobody(t *testing.T) {
	onFiveVoters(t, 5, func(c *Cluster) {
		id := c.Route("k").Range.Id
		var promise, request atomic.Pointer[wire.RangeMessage]
		promised, voted := make(chan struct{}, 100), make(chan struct{}, 100)
		c.SetFilter(func(from, to wire.StoreID, m *wire.RangeMessage) bool {
			switch {
			case m.Range != id:
			case consensus.AsksForVote(m) && !consensus.IsPoll(m) && to == 5:
				request.Store(m.CloneVT())
				return false
			case consensus.AsksForVote(m):
				return from == 3
			case consensus.PromisesVote(m) && from == 5:
				promise.Store(m.CloneVT())
				return false
			case consensus.PromisesVote(m):
				promised <- struct{}{}
			case consensus.GrantsVote(m) && from == 2:
				voted <- struct{}{}
			case len(m.Entries) > 0 && from == 1:
				return to != 5
			}
			return true
		})
		// Store 5 promises its vote while it backs nobody, and that is late on its way. Store 3 campaigns ever more rarely.
		eachPair([]wire.StoreID{1}, []wire.StoreID{3, 5}, c.Sever, true)
		time.Sleep(20 * time.Second)
		c.Sever(1, 5, false)
		time.Sleep(failoverTime)
		eachPair([]wire.StoreID{2}, []wire.StoreID{1, 4, 5}, c.Sever, true)
		putBack := c.CopyDisk(2)
		<-promised
		c.Store(3).Deliver(5, []*wire.RangeMessage{promise.Load()})
		<-voted
		time.Sleep(time.Millisecond)

		c.Sever(2, 3, true)
		putBack()
		eachPair([]wire.StoreID{2}, []wire.StoreID{1, 4, 5}, c.Sever, false)
		c.Restart(2)
		c.Must(Put("k", "acknowledged"))
		c.Crash(1)
		c.Crash(4)
		time.Sleep(liveness.Period + 10*time.Millisecond)
		c.Store(5).Deliver(3, []*wire.RangeMessage{request.Load()})
		time.Sleep(time.Millisecond)
		require.NotEqual(t, wire.StoreID(3), c.Store(3).Lookup(Key("k"), false).Holder, "it lacks the write")

		c.SetFilter(nil)
		c.Restart(1)
		c.Restart(4)
		c.Sever(1, 3, false)
		requireAcknowledged(c)
	})
}

// R6: until then, a candidate that has not heard of the restart may count a vote of the earlier run.
func TestOneOfFiveIsVouchedForOnlyOnceItsEarlierSupportHasRunOut(t *testing.T) {
	onFiveVoters(t, 5, func(c *Cluster) {
		id := c.Route("k").Range.Id
		c.Crash(2)
		c.Restart(2)
		took := timed(func() {
			require.Eventually(t, func() bool { return c.Store(2).Vouched(id) }, time.Minute, 10*time.Millisecond)
		})
		require.GreaterOrEqual(t, took, liveness.Period)
		require.Less(t, took, 2*liveness.Period)
	})
}

// R6: all of store 2's peers stand in for its voucher. It is then put back together with the only one that it reaches.
func TestPeerInTheSameZoneResumesNoReplicaOfFive(t *testing.T) {
	onFiveVoters(t, 6, func(c *Cluster) {
		id := c.Route("k").Range.Id
		c.Split("m")
		c.ChangeReplicas("m", 6, 5)
		time.Sleep(failoverTime)
		c.Sever(2, 5, true)
		c.Stop(2)
		c.Cut(6, true)
		putBack2, putBack3 := c.CopyDisk(2), c.CopyDisk(3)
		c.Sever(2, 5, false)
		c.Restart(2)
		require.Eventually(t, func() bool { return c.Store(2).Vouched(id) }, time.Minute, 10*time.Millisecond)
		c.Cut(4, true)
		c.Cut(5, true)
		c.Must(Put("k", "acknowledged"))
		c.Crash(1)
		putBack2()
		putBack3()
		c.Cut(6, false)
		c.Restart(2)
		c.Restart(3)
		time.Sleep(sealTime)
		require.False(t, c.FoundOld(2), "the scene has failed")
		require.False(t, c.Store(2).Vouched(id))
	})
}

// R16: five voters make no seals, so a store that has said farewell needs no leave of one that has died since.
func TestFarewellKeepsNoStoreOutOfFive(t *testing.T) {
	onFiveVoters(t, 5, func(c *Cluster) {
		c.Stop(2)
		c.Crash(5)
		c.Restart(2)
		time.Sleep(sealTime)
		c.Crash(4)
		c.Must(Put("k", "acknowledged"))
		requireAcknowledged(c)
	})
}

func TestLeaseOfFiveMovesAtOnceWhileTwoAreDead(t *testing.T) {
	onFiveVoters(t, 5, func(c *Cluster) {
		c.Crash(4)
		c.Crash(5)
		time.Sleep(failoverTime)
		for _, to := range []wire.StoreID{2, 3, 1} {
			require.Less(t, timed(func() {
				c.Transfer("k", to)
				c.Must(Put("k", "acknowledged"))
			}), 100*time.Millisecond)
			require.Equal(t, to, c.Route("k").Holder)
			time.Sleep(time.Second)
		}
	})
}
