package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

const oddKey = "p"

// judge leaves the time for a finding to take effect.
func judge(c *Cluster, store wire.StoreID, odd bool) {
	f := &wire.Finding{Compared: wire.NewSpan(span.Key(Key(oddKey)))}
	if odd {
		f.Odd = f.Compared
	}
	require.NoError(c.T, c.Store(store).Judge(c.T.Context(), f))
	time.Sleep(2 * learnTime)
}

// spoil has store 3 serve a wrong value, which outlasts a crash.
func spoil(c *Cluster) {
	written := c.Must(Put(oddKey, "right")).Timestamp
	c.Transfer(oddKey, 3)
	c.Outrun()
	batch := c.Engine(3).NewBatch()
	batch.Put(Key(oddKey), written, []byte("wrong"))
	require.NoError(c.T, batch.Commit())
	require.NoError(c.T, c.Engine(3).Flush())
	requireServedBy(c, 3, oddKey, "wrong")
}

func requireKeptFromStore3(c *Cluster) {
	c.T.Helper()
	for _, automatic := range []bool{false, true} {
		require.Equal(c.T, "right", Value(c.Must(Get(oddKey, 0))))
		_, err := c.Do(&wire.Request{Key: Key(oddKey), TransferLease: &wire.TransferLease{Store: 3, Automatic: automatic}})
		require.ErrorContains(c.T, err, "differs from the others")
	}
}

func TestOddReplicaHasNoLeaseUntilItIsReplaced(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		spoil(c)
		judge(c, 3, true)
		requireKeptFromStore3(c)
		for _, store := range []wire.StoreID{3, 1, 2} {
			c.Crash(store)
			c.Restart(store)
			time.Sleep(10 * time.Second)
			requireKeptFromStore3(c)
		}

		c.Must(Put("a", "other"))
		c.Split("m")
		time.Sleep(2 * learnTime)
		requireKeptFromStore3(c)
		requireServedBy(c, 3, "a", "other")

		require.NoError(c.T, c.Store(3).Replace(c.T.Context(), c.Route(oddKey).Range.Id))
		requireServedBy(c, 3, oddKey, "right")
	})
}

func TestOddReplicaKeepsItsRows(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		spoil(c)
		judge(c, 3, true)
		time.Sleep(20 * time.Second)
		requireKeptFromStore3(c)
		judge(c, 3, false)
		requireServedBy(c, 3, oddKey, "wrong")
	})
}

func TestOddReplicaThatMustWinAnElectionDoesNotServe(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		spoil(c)
		judge(c, 3, true)
		for range 2 {
			requireServedBy(c, 1, oddKey, "right")
			c.SetFilter(func(from, to wire.StoreID, m *wire.RangeMessage) bool {
				return from != 1 || to != 2 || len(m.Entries) == 0
			})
			c.Must(Put("a", "on 1 and 3"))
			c.Crash(1)
			require.Equal(c.T, "right", Value(c.Must(Get(oddKey, 0))))
			require.Equal(c.T, "on 1 and 3", Value(c.Must(Get("a", 0))))
			c.Must(Put("a", "on 2 and 3"))
			c.SetFilter(func(_, _ wire.StoreID, _ *wire.RangeMessage) bool { return true })
			c.Restart(1)
			time.Sleep(10 * time.Second)
		}
	})
}

// requireUnserved asks every store for the odd key, for longer than several elections take.
func requireUnserved(c *Cluster) {
	c.T.Helper()
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(50 * time.Millisecond) {
		for _, store := range []wire.StoreID{1, 2, 3} {
			answer := <-c.Start(store, Get(oddKey, 0))
			require.True(c.T, answer.Redirect, "store %d served %q", store, Value(answer))
		}
	}
}

// R12: each path leaves store 3 with the lease, or as the only one that could get it.
func TestOddReplicaNeverServes(t *testing.T) {
	noEntriesFor2 := func(_, to wire.StoreID, m *wire.RangeMessage) bool { return to != 2 || len(m.Entries) == 0 }
	for name, path := range map[string]func(*Cluster) (heal func()){
		"no other takes its lease": func(c *Cluster) func() {
			c.Crash(1)
			judge(c, 2, true)
			judge(c, 3, true)
			return func() { c.Restart(1) }
		},
		"it is elected again and again": func(c *Cluster) func() {
			judge(c, 3, true)
			requireServedBy(c, 1, oddKey, "right")
			judge(c, 2, true)
			c.SetFilter(noEntriesFor2)
			c.Must(Put("a", "on 1 and 3"))
			c.Crash(1)
			c.SetFilter(nil)
			return func() { c.Restart(1) }
		},
		"its range splits": func(c *Cluster) func() {
			for _, store := range []wire.StoreID{1, 2, 3} {
				judge(c, store, true)
			}
			c.Split("m")
			c.Must(Put("a", "no replica of this half is odd"))
			return func() { judge(c, 1, false) }
		},
	} {
		t.Run(name, func(t *testing.T) {
			Run(t, 3, func(c *Cluster) {
				spoil(c)
				heal := path(c)
				requireUnserved(c)
				heal()
				require.Equal(t, "right", Value(c.Must(Get(oddKey, 0))))
			})
		})
	}
}

func TestHolderServesNothingFromTheMomentOfItsFinding(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		spoil(c)
		c.Delay(50 * time.Millisecond)
		c.Crash(1)
		judge(c, 2, true)
		c.Restart(1) // It cannot take the lease just yet.
		odd := wire.NewSpan(span.Key(Key(oddKey)))
		require.NoError(t, c.Store(3).Judge(c.T.Context(), &wire.Finding{Compared: odd, Odd: odd}))
		c.Store(3).Peek([][]byte{Key(oddKey)}, func(_ int, v rows.Entry, _ uint64) { t.Errorf("a peek got %q", v.Value) })
		require.Equal(t, "right", Value(c.Must(Get(oddKey, 0))))
	})
}

func TestOddReplicaSendsNoCopy(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		spoil(c)
		c.Crash(1)
		judge(c, 2, true)
		judge(c, 3, true)
		ctx, cancel := context.WithTimeout(c.T.Context(), 10*time.Second)
		defer cancel()
		require.ErrorContains(t, c.Store(2).Replace(ctx, c.Route(oddKey).Range.Id), "no copy")
		requireUnserved(c)
	})
}
