package store_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/rows"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// returnToBacklog has a follower of store 1 return to an import. It gets the entries, but cannot apply them until resume is called.
func returnToBacklog(c *Cluster, id wire.StoreID) (resume func()) {
	c.Must(Put("a", "v"))
	c.Transfer("a", 1)
	step(c, wire.ImportStep_BEGIN, 0)
	time.Sleep(time.Second)
	c.Cut(id, true)
	time.Sleep(5 * time.Second)
	// The second block is a table that spans the buffered row of the first, so it waits for a flush.
	small := stepRequest(wire.ImportStep_INGEST, 0)
	small.ImportStep.Block = rows.Append(nil, rows.Entry{Key: Key("k")})
	c.Must(small)
	step(c, wire.ImportStep_INGEST, 0)
	c.StallEngine(id, true)
	c.Cut(id, false)
	time.Sleep(3 * time.Second)
	return func() { c.StallEngine(id, false) }
}

func leaseTo(id wire.StoreID) *wire.Request {
	return &wire.Request{Key: Key("a"), TransferLease: &wire.TransferLease{Store: id}}
}

func requirePromptReads(c *Cluster) {
	for range 8 {
		time.Sleep(250 * time.Millisecond)
		began := time.Now()
		require.Equal(c.T, "v", Value(c.Must(Get("a", 0))))
		require.Less(c.T, time.Since(began), 500*time.Millisecond)
	}
}

func TestLeaseMoveBesideAStoreWithABacklogDelaysNoRead(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		defer returnToBacklog(c, 3)()
		c.Start(1, leaseTo(2))
		requirePromptReads(c)
	})
}

func TestLeaseMoveToAStoreWithABacklogDelaysNoRead(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		defer returnToBacklog(c, 3)()
		c.Start(1, leaseTo(3))
		requirePromptReads(c)
	})
}

func TestLeaseMoveToAStoreWithABacklogIsRefusedIfAnotherCouldServe(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		defer returnToBacklog(c, 3)()
		began := time.Now()
		_, err := c.Do(leaseTo(3))
		require.ErrorContains(c.T, err, "catching up")
		c.Must(leaseTo(2))
		require.Less(c.T, time.Since(began), 2*time.Second)
		requirePromptReads(c)

		// The new holder has only the store's own word, given in the middle of the slow entry.
		_, err = c.Do(leaseTo(3))
		require.ErrorContains(c.T, err, "catching up")
	})
}

func TestLeaseMoveToTheOnlyOtherStoreAwaitsItsBacklog(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		clearBacklog := returnToBacklog(c, 3)
		defer clearBacklog()
		c.Crash(2)
		time.Sleep(5 * time.Second)
		c.Start(1, leaseTo(3))
		requirePromptReads(c)
		require.EqualValues(c.T, 1, c.Route("a").Holder)
		c.Start(1, leaseTo(3))
		time.Sleep(700 * time.Millisecond) // It would have been refused by now, if there were another store.
		clearBacklog()
		requirePromptReads(c)
		require.EqualValues(c.T, 3, c.Route("a").Holder)
	})
}

func TestStoreThatDoesNotSayWhatItHasAppliedStillGetsLeases(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.SetFilter(func(from, _ wire.StoreID, m *wire.RangeMessage) bool {
			if from == 3 && m.Kind == wire.RangeMessage_BACKING {
				m.Index = 0
			}
			return true
		})
		returnToBacklog(c, 3)()
		c.Transfer("a", 3)
		require.EqualValues(c.T, 3, c.Route("a").Holder)
	})
}

// One of the two would otherwise campaign first.
func TestStoreWithABacklogLeavesAnElectionToTheOther(t *testing.T) {
	for behind, other := range map[wire.StoreID]wire.StoreID{2: 3, 3: 2} {
		t.Run(fmt.Sprint(behind), func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				defer returnToBacklog(c, behind)()
				c.Crash(1)
				began := time.Now()
				require.Equal(c.T, "v", Value(c.Must(Get("a", 0))))
				require.Less(c.T, time.Since(began), 3*time.Second)
				require.Equal(c.T, other, c.Route("a").Holder)
			})
		})
	}
}

func TestStoreThatMissedTheNoticeOfASlowEntryStillGetsTheLease(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Transfer("a", 1)
		step(c, wire.ImportStep_BEGIN, 0)
		c.SetFilter(func(_, to wire.StoreID, m *wire.RangeMessage) bool { return to != 3 || !m.Notice })
		step(c, wire.ImportStep_INGEST, 0)
		time.Sleep(5 * time.Second)
		c.Transfer("a", 3)
		require.EqualValues(c.T, 3, c.Route("a").Holder)
	})
}

func TestStoreWithABacklogInOneRangeIsSparedTheLeasesOfOthers(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("1")
		c.Transfer("0", 1)
		clearBacklog := returnToBacklog(c, 3)
		defer clearBacklog()
		_, err := c.Do(leaseTo(3))
		require.ErrorContains(c.T, err, "catching up")
		other := &wire.Request{Key: Key("0"), TransferLease: &wire.TransferLease{Store: 3}}
		_, err = c.Do(other)
		require.ErrorContains(c.T, err, "catching up")

		clearBacklog()
		time.Sleep(3 * time.Second)
		c.Must(other)
	})
}
