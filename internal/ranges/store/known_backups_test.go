package store_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// P3, B4: rows that were sent before a backup, but land after it, are in the next link.
func TestLateIngestLandsAboveAnExport(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		start := c.Must(Put("a", "v")).Timestamp
		step(c, wire.ImportStep_BEGIN, 0)
		time.Sleep(-setBack)
		end := c.Must(Get("m", 0)).Timestamp
		walk(c, &wire.Request{Key: Key("a"), End: Key("z"), Export: &wire.Export{Start: start, End: end}})
		c.Skew(setBack, 1, 2, 3)
		step(c, wire.ImportStep_INGEST, 0)
		step(c, wire.ImportStep_RECONCILE, 0)
		step(c, wire.ImportStep_COMMIT, step(c, wire.ImportStep_PROMISE, 0))
		require.Empty(t, Value(c.Must(Get("m", end))))
		_, versions, _ := export(c, end)
		require.Len(t, versions, 2)
	})
}

// P6: an import has one outcome, so an abort that comes late harms neither its rows nor later writes.
func TestAbortAfterCommitClearsNothing(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		step(c, wire.ImportStep_BEGIN, 0)
		step(c, wire.ImportStep_INGEST, 0)
		step(c, wire.ImportStep_RECONCILE, 0)
		step(c, wire.ImportStep_COMMIT, step(c, wire.ImportStep_PROMISE, 0))
		c.Must(Put("m", "later"))
		c.Transfer("m", 2)
		requireCode(c, api.Code_REFUSED, stepRequest(wire.ImportStep_FENCE, 0))
		step(c, wire.ImportStep_CLEAR, 0)
		require.Equal(t, imported, Value(c.Must(Get("h", 0))))
		require.Equal(t, "later", Value(c.Must(Get("m", 0))))
	})
}

// R5: a collection that was planned for a range's old bounds stops at its new ones.
func TestCollectionPlannedBeforeASplitSparesTheNewRange(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		first := c.Must(Put("m", "first")).Timestamp
		second := c.Must(Put("m", "second")).Timestamp
		time.Sleep(time.Second)
		planned := &wire.Request{Key: keys.Users.Start, End: keys.Users.End, Collect: &wire.Collect{Oldest: second}}
		c.Split("k")
		require.Equal(t, Key("k"), c.Must(planned).Resume)
		require.Equal(t, "first", Value(c.Must(Get("m", first))))
	})
}

// R3: a replica that is being removed has lost its rows, which must never pass for an empty range.
func TestExportDuringRemovalIsWholeOrRedirected(t *testing.T) {
	Run(t, 4, func(c *Cluster) {
		before := c.Must(Get("m", 0)).Timestamp
		written := c.Must(Put("m", "v")).Timestamp
		req := &wire.Request{Key: Key("a"), End: Key("z"), Export: &wire.Export{Start: before, End: written}}
		var exports sync.WaitGroup
		defer exports.Wait()
		for i := range 500 {
			exports.Go(func() {
				time.Sleep(time.Duration(i/5) * time.Millisecond)
				if r := <-c.Start(1, req); !r.Redirect && len(r.Block) == 0 {
					t.Errorf("an export gave no rows: %v", r)
				}
			})
		}
		c.Transfer("m", 2)
		c.ChangeReplicas("m", 4, 1)
		time.Sleep(time.Second)
		require.Nil(t, c.Store(1).Lookup(Key("m"), false))
		require.True(t, (<-c.Start(1, req)).Redirect)
	})
}

// B1, L4: a holder that is cut off certifies no time at which its successor may write.
func TestDeposedHolderExportsNothingOfItsSuccessorsTime(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		start := c.Must(Put("m", "old")).Timestamp
		c.Cut(1, true)
		var certified uint64
		for {
			end := uint64(time.Now().UnixNano())
			if r := <-c.Start(1, &wire.Request{Key: Key("a"), End: Key("z"), Export: &wire.Export{Start: start, End: end}}); r.Redirect {
				break
			}
			certified = end
			time.Sleep(10 * time.Millisecond)
			c.Skew(-time.Duration(end-start), 2, 3)
		}
		require.Greater(t, certified, start)
		require.Greater(t, c.Must(Put("m", "new")).Timestamp, certified)
	})
}

// B8: a chain may need history on one side of a bound that the other side has given up. Neither a merge,
// nor a collection that was planned for the other side, may take it away.
func TestMergeKeepsTheLongerHistory(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		first := c.Must(Put("m", "first")).Timestamp
		second := c.Must(Put("m", "second")).Timestamp
		time.Sleep(time.Second)
		left := &wire.Request{Key: keys.Users.Start, End: Key("k"), Collect: &wire.Collect{Oldest: second}}
		walk(c, left)
		c.Must(c.Merge("a"))
		requireCode(c, api.Code_REFUSED, left)
		c.Split("l")
		c.Transfer("m", 2)
		require.Equal(t, "first", Value(c.Must(Get("m", first))))
		require.NotEmpty(t, c.Must(&wire.Request{Key: Key("m"), End: Key("z"), Export: &wire.Export{Start: first, End: second}}).Block)
		requireCode(c, api.Code_NOT_COVERED, &wire.Request{Key: Key("j"), End: Key("z"), Export: &wire.Export{Start: first, End: second}})

		walk(c, &wire.Request{Key: keys.Users.Start, End: keys.Users.End, Collect: &wire.Collect{Oldest: second}})
		requireCode(c, api.Code_NOT_COVERED, Get("m", first))
	})
}
