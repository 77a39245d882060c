package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	"github.com/tallowmere/waybill/internal/ranges/store"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// requireNoFork fails if both store 2, with the copy of store 1, and store 3, with its original, take a write.
func requireNoFork(c *Cluster, twin *store.Store) {
	time.Sleep(2 * sealTime)
	takes := func(s *store.Store) bool {
		responses := make(chan *wire.Response, 1)
		s.Submit(Put("k", "v"), func(r *wire.Response) { responses <- r })
		select {
		case r := <-responses:
			return !r.Redirect && r.Err() == nil
		case <-time.After(sealTime):
			return false
		}
	}
	require.False(c.T, (takes(twin) || takes(c.Store(2))) && (takes(c.Store(1)) || takes(c.Store(3))), "the range has forked")
}

// R6: the holder meets the copy while it still has the support of store 3, which never hears of it.
func TestCopyBesideItsRunningOriginalForksNoRange(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Transfer("k", 2)
		time.Sleep(1100 * time.Millisecond)
		c.Sever(2, 3, true)
		twin := c.StartCopy(1, 2)
		requireNoFork(c, twin)
	})
}

// R6: store 3 hears of the copy only from the holder.
func TestOriginalIsShutOutBeforeItsCopyIsVouchedFor(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Transfer("k", 2)
		time.Sleep(1100 * time.Millisecond)
		twin := c.StartCopy(1, 2)
		time.Sleep(failoverTime)
		c.Sever(2, 3, true)
		requireNoFork(c, twin)
	})
}

func TestCopyThatKeepersEndorseForksNoRange(t *testing.T) {
	Run(t, 6, func(c *Cluster) {
		c.Transfer("k", 2)
		shutOut(c, 3)
		time.Sleep(100 * time.Millisecond)
		c.Sever(2, 3, true)
		c.SetSealFilter(func(req *wire.SealRequest) bool { return req.To != 2 })
		twin := c.StartCopy(1, 2)
		time.Sleep(sealTime)
		c.Cut(3, false)
		requireNoFork(c, twin)
	})
}

func TestCopyWhoseOriginalHasRestartedForksNoRange(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Transfer("k", 3)
		c.Sever(1, 2, true)
		time.Sleep(100 * time.Millisecond)
		start := c.PrepareCopy(1, 2)
		c.Crash(1)
		c.Restart(1)
		time.Sleep(sealTime)
		c.Transfer("k", 2)
		twin := start()
		c.Sever(1, 2, false)
		time.Sleep(sealTime)
		c.Sever(2, 3, true)
		requireNoFork(c, twin)
	})
}

// R15: the original's calls reach the other party, though its heartbeats do not.
func TestPartyThatEndorsedACopyLiftsNoSealForItsOriginal(t *testing.T) {
	Run(t, 6, func(c *Cluster) {
		c.Transfer("k", 2)
		shutOut(c, 3)
		time.Sleep(100 * time.Millisecond)
		c.Sever(2, 3, true)
		twin := c.StartCopy(1, 2)
		time.Sleep(sealTime)
		c.SetSealFilter(func(req *wire.SealRequest) bool { return req.To == 2 })
		c.Cut(3, false)
		requireNoFork(c, twin)
	})
}

// R15: store 2 asks a copy of keeper 4 to forget its ticket. Store 3 later asks the original.
func TestCopyOfAKeeperLiftsNoSeal(t *testing.T) {
	forEitherHolder(t, "", 6, func(c *Cluster) {
		shutOut(c, 1)
		c.Sever(2, 6, true)
		c.StartCopy(4, 2)
		c.CallCopies()
		goOnUnseen(c, 1)
	})
}

// withVoucherOf3 leaves "k" on stores 1 to 3, held by 2. Store 3 also shares a range with stores 4 and 5, and would name 4 as its voucher.
func withVoucherOf3(t *testing.T, test func(*Cluster)) {
	Run(t, 5, func(c *Cluster) {
		c.Split("m")
		c.Transfer("m", 3)
		c.ChangeReplicas("m", 4, 1)
		c.ChangeReplicas("m", 5, 2)
		c.Transfer("k", 2)
		time.Sleep(sealTime)
		c.Crash(5)
		eachPair([]wire.StoreID{1, 2}, []wire.StoreID{4}, c.Sever, true)
		time.Sleep(failoverTime + 100*time.Millisecond)
		test(c)
	})
}

// R6: store 3 has only heard of the copy, and its voucher ends its doubt.
func TestOriginalStaysShutOutAfterAPeersRestart(t *testing.T) {
	withVoucherOf3(t, func(c *Cluster) {
		c.Sever(1, 3, true)
		twin := c.StartCopy(1, 2)
		time.Sleep(failoverTime)
		c.Sever(2, 3, true)
		c.Stop(3)
		c.Restart(3)
		c.Sever(1, 3, false)
		requireNoFork(c, twin)
	})
}

// R16: the copy was endorsed while store 3 was stopped. That one gets leave by calls, and no heartbeat from store 2.
func TestStoreThatGetsLeaveHearsOfACopy(t *testing.T) {
	withVoucherOf3(t, func(c *Cluster) {
		c.Stop(3)
		time.Sleep(1100 * time.Millisecond)
		twin := c.StartCopy(1, 2)
		time.Sleep(sealTime)
		eachPair([]wire.StoreID{2, 3}, []wire.StoreID{2, 3}, c.Mute, true)
		c.Restart(3)
		requireNoFork(c, twin)
	})
}

// R6: store 3 votes for store 2, but has had no heartbeat that tells of the copy.
func TestCopyThatHelpedToElectForksNoRange(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		time.Sleep(1100 * time.Millisecond)
		c.Sever(1, 2, true)
		twin := c.StartCopy(1, 2)
		time.Sleep(failoverTime)
		c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool { return from != 3 || !consensus.AsksForVote(m) })
		c.Lag(3, 5*time.Millisecond) // The copy votes first.
		c.Sever(1, 3, true)
		time.Sleep(1400 * time.Millisecond)
		c.SetHeartbeatFilter(func(from, to wire.StoreID, h *wire.Heartbeat) bool { return from != 2 || to != 3 || h.Request == nil })
		c.Sever(1, 2, false)
		time.Sleep(failoverTime)
		c.Sever(2, 3, true)
		c.Sever(1, 3, false)
		c.SetFilter(nil)
		requireNoFork(c, twin)
	})
}

// R15: store 2 is still bound by the seals whose keepers have restarted, unless it has had them ended in time.
func TestKeepersThatRestartedLetAStoreBackIn(t *testing.T) {
	forEitherHolder(t, "", 6, func(c *Cluster) {
		shutOut(c, 1)
		for _, keeper := range []wire.StoreID{4, 5, 6} {
			c.Crash(keeper)
			c.Restart(keeper)
			time.Sleep(sealTime)
		}
		shutOut(c, 3)
		c.Must(Put("k", "v"))
	})
}

// R6: store 4 joins the range later, and is in touch with no store that has met the copy.
func TestLaterVoterHearsOfACopy(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		c.Transfer("k", 2)
		time.Sleep(1100 * time.Millisecond)
		eachPair([]wire.StoreID{1, 2}, []wire.StoreID{4}, c.Sever, true)
		c.Sever(1, 3, true)
		c.StartCopy(1, 2)
		time.Sleep(failoverTime)
		c.Transfer("k", 3)
		c.ChangeReplicas("k", 4, 2)
		c.Sever(3, 4, true)
		c.Sever(1, 4, false)
		time.Sleep(failoverTime)
		require.True(c.T, c.FoundOld(1), "store 4 works with the original")
	})
}

// R15: the first seal's maker has no lease left, and so offers no later one.
func TestKeepersThatRestartedLetAStoreBackInAfterTheLeasesHaveMoved(t *testing.T) {
	for _, lost := range []wire.StoreID{1, 2} {
		Run(t, 6, func(c *Cluster) {
			shutOut(c, 3)
			for _, key := range [][]byte{keys.Vacant.Start, keys.Systems.Start, keys.Txns.Start, keys.Users.Start} {
				c.Must(&wire.Request{Key: key, TransferLease: &wire.TransferLease{Store: 2}})
			}
			for _, keeper := range []wire.StoreID{4, 5, 6} {
				c.Crash(keeper)
				c.Restart(keeper)
				time.Sleep(sealTime)
			}
			shutOut(c, lost)
			c.Must(Put("k", "v"))
		})
	}
}
