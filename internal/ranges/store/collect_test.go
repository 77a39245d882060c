package store_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/ranges/command"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

func countRecords(c *Cluster, id wire.StoreID, kind uint32) (n int) {
	require.NoError(c.T, c.Engine(id).Records(kind, keys.All, func(_, _, _ []byte) error { n++; return nil }))
	return n
}

// B6: what is collected can be neither read nor exported, and never looks like an absent row.
func TestCollectedHistoryIsRefused(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		first := c.Must(Put("m", "first")).Timestamp
		second := c.Must(Put("m", "second")).Timestamp
		third := c.Must(Put("m", "third")).Timestamp
		time.Sleep(time.Second)
		walk(c, &wire.Request{Key: keys.Users.Start, End: keys.Users.End, Collect: &wire.Collect{Oldest: second}})
		c.Split("k")
		c.Transfer("m", 2)
		requireCode(c, api.Code_NOT_COVERED, Get("m", first))
		requireCode(c, api.Code_NOT_COVERED, &wire.Request{Key: Key("k"), End: Key("z"), Export: &wire.Export{Start: first, End: third}})
		require.Equal(t, "second", Value(c.Must(Get("m", second))))
		require.Len(t, c.Must(&wire.Request{Key: Key("m"), History: &wire.History{}}).Rows, 2)
	})
}

// Each step is small, since the range applies nothing else meanwhile. The work goes on after crashes, and all replicas end alike.
func TestLongHistoryIsCollectedInSteps(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		const versions = 160_000
		first := c.Must(Put("m", "first")).Timestamp
		time.Sleep(time.Second)
		for id := range wire.StoreID(3) {
			b := c.Engine(id + 1).NewBatch()
			for i := range uint64(versions) {
				b.Put(Key("m"), first+1+i, []byte("old"))
			}
			require.NoError(t, errors.Join(b.Commit(), c.Engine(id+1).Flush()))
		}
		deleted := c.Must(Commit(&wire.Txn{Writes: []*wire.Write{{Key: Key("m"), Kind: wire.Write_DELETE}}})).Timestamp
		time.Sleep(time.Second)
		stored := func(id wire.StoreID) int {
			history, _, err := c.Engine(id).History(Key("m"), 0, hlc.Max, 0, 1<<30, nil)
			require.NoError(t, err)
			return len(history)
		}

		req := &wire.Request{Key: Key("m"), End: keys.Users.End, Collect: &wire.Collect{Oldest: deleted}}
		require.Equal(t, versions+2, stored(1))
		for steps := wire.StoreID(0); len(req.Key) > 0; steps++ {
			before := stored(c.Route("m").Holder)
			r := c.Must(req)
			require.LessOrEqual(t, before-stored(c.Route("m").Holder), 50_000)
			req.Key, req.Collect.Below = r.Resume, r.ResumeBelow
			c.Crash(steps%3 + 1)
			c.Restart(steps%3 + 1)
			time.Sleep(5 * time.Second)
			require.Empty(t, Value(c.Must(Get("m", 0))))
			require.LessOrEqual(t, len(c.Must(&wire.Request{Key: Key("m"), History: &wire.History{}}).Rows), 1)
		}
		require.Equal(t, []int{0, 0, 0}, []int{stored(1), stored(2), stored(3)})
	})
}

// X4: also at a store that was away while the others forgot, and then got their copy of the range.
func TestRetryTooOldToBeRecognisedIsRefused(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Crash(3)
		req := increment("m")
		c.Must(req)
		dated := command.DatedKind(req.Commit.Id.Born)
		time.Sleep(OutcomeTime - time.Second)
		require.True(t, c.Must(req).Repeated)
		time.Sleep(command.DatePeriod + OutcomeTime)
		require.Zero(t, countRecords(c, 1, dated))
		requireCode(c, api.Code_TOO_OLD, req)

		c.Outrun()
		c.Restart(3)
		c.Transfer("m", 3)
		requireCode(c, api.Code_TOO_OLD, req)
		require.Equal(t, "1", Value(c.Must(Get("m", 0))))
	})
}

// X2: a part that cannot be reached keeps its attempt's outcome alive, however long that takes.
func TestAttemptsOutcomeOutlastsItsParts(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		x := newCrossing(c)
		right := c.Route("m").Range.Id
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool { return m.Range != right })
		c.Must(x.commit)
		c.Crash(1)
		time.Sleep(2 * OutcomeTime)
		require.Equal(t, 1, countRecords(c, 2, command.AttemptKind))

		c.SetFilter(nil)
		require.Equal(t, "1", Value(c.Must(Get("m", 0))))
		time.Sleep(OutcomeTime)
		require.Zero(t, countRecords(c, 2, command.AttemptKind))
	})
}
