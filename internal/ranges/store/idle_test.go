package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/span"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// F1: the part may yet commit in the period.
func TestKeysWithAPreparedWriteAreNotIdle(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		since := c.Must(Put("m", "0")).Timestamp
		x := newCrossing(c)
		time.Sleep(time.Millisecond)
		idle := func(key string) span.Set {
			return c.Store(c.Route(key).Holder).Idle(c.T.Context(), span.Key(Key(key)), since, uint64(time.Now().UnixNano()))
		}
		require.Equal(t, span.Set{span.Key(Key("n"))}, idle("n"))
		require.Empty(t, idle("m"))
		c.Must(&wire.Request{Key: Key("m"), Resolve: &wire.Resolve{Attempt: x.commit.Commit.Attempt.Nonce}})
		require.NotEmpty(t, idle("m"))
	})
}

// F1: an import's rows appear long after they were written.
func TestKeysAreNotIdleInThePeriodOfAnImportsCommit(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		step(c, wire.ImportStep_BEGIN, 0)
		step(c, wire.ImportStep_INGEST, 0)
		step(c, wire.ImportStep_RECONCILE, 0)
		idle := func(since uint64) span.Set {
			time.Sleep(time.Millisecond)
			return c.Store(c.Route("m").Holder).Idle(c.T.Context(), span.Key(Key("m")), since, uint64(time.Now().UnixNano()))
		}
		vote := step(c, wire.ImportStep_PROMISE, 0)
		time.Sleep(time.Second)
		// Another range has voted later.
		commit := uint64(time.Now().UnixNano())
		step(c, wire.ImportStep_COMMIT, commit)
		require.Empty(t, idle(vote))
		require.Empty(t, idle(commit-1))
		require.NotEmpty(t, idle(uint64(time.Now().UnixNano())))
	})
}
