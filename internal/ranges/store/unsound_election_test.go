package store_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/ranges/consensus"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// Two unsound replicas lead many terms that commit entries, but bring no lease. Then their votes are lost.
func TestUnsoundReplicasSoonRepeatAnElectionThatFailed(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		id := c.Route("k").Range.Id
		var term, polls atomic.Uint64
		const lastTerm = 20
		c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool {
			switch {
			case m.Range != id:
			case m.Kind == wire.RangeMessage_BACKING:
				term.Store(m.Term)
				return false
			case consensus.AsksForVote(m) && term.Load() >= lastTerm:
				polls.Add(1)
				return false
			}
			return m.Type != Snapshot
		})
		c.Crash(1)
		ctx, cancel := context.WithCancel(c.T.Context())
		var mending sync.WaitGroup
		defer mending.Wait()
		defer cancel()
		for _, store := range []wire.StoreID{2, 3} {
			mending.Go(func() { _ = c.Store(store).Replace(ctx, id) }) // No copy comes.
		}
		require.Eventually(c.T, func() bool { return polls.Load() > 0 }, time.Hour, time.Second)
		for range 5 {
			before := polls.Load()
			time.Sleep(5 * time.Second)
			require.Greater(c.T, polls.Load(), before)
		}
	})
}
