package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/store"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/test/known"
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
	if known.Issue(t, "A copy of a running node's disk can fork a range", `the range has forked`) {
		return
	}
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
	if known.Issue(t, "A copy of a running node's disk can fork a range", `the range has forked`) {
		return
	}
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
