package store_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/pace"
	"github.com/tallowmere/waybill/internal/base/probe"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/internal/storage/raftlog"
)

// learnTime lets an idle range's followers learn what has committed.
const learnTime = 2 * time.Second

// replaceLate replaces store 3's replica of the users' first range. The first copy is from before meanwhile, and arrives after it.
// The store is not asked to keep its log for that.
func replaceLate(c *Cluster, meanwhile func()) {
	made := make(chan struct{}, 1)
	held, proceed := context.WithCancel(c.T.Context())
	defer proceed()
	c.SetFilter(func(_, _ wire.StoreID, m *wire.RangeMessage) bool {
		if m.Type == Snapshot {
			pace.Signal(made)
			<-held.Done()
		}
		return m.Kind != wire.RangeMessage_KEEP
	})
	var replacing errgroup.Group
	id := c.Route("a").Range.Id
	replacing.Go(func() error { return c.Store(3).Replace(c.T.Context(), id) })
	<-made
	meanwhile()
	time.Sleep(learnTime)
	proceed()
	require.NoError(c.T, replacing.Wait())
}

func requireServedBy(c *Cluster, store wire.StoreID, key, value string) {
	c.Transfer(key, store)
	require.Equal(c.T, value, Value(c.Must(Get(key, 0))))
}

func TestAReplicaThatACopyTakesBackAppliesItsLogAgain(t *testing.T) {
	for _, crashes := range []bool{false, true} {
		Run(t, 3, func(c *Cluster) {
			c.Must(Put("a", "old"))
			before := probe.Counts()["copy_took_a_replica_back"]
			replaceLate(c, func() { c.Must(Put("a", "new")) })
			require.Greater(c.T, probe.Counts()["copy_took_a_replica_back"], before)
			if crashes {
				c.Crash(3)
				c.Restart(3)
			}
			requireServedBy(c, 3, "a", "new")
		})
	}
}

func TestNoCopyTakesAReplicaBackBeyondItsLog(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		replaceLate(c, func() {
			group := c.Log(3).Group(raftlog.GroupID{Range: c.Route("a").Range.Id, Serial: 3})
			copied := group.LastIndex()
			c.Must(Put("a", "new"))
			time.Sleep(learnTime)
			c.Outrun()
			require.Greater(c.T, group.Base().Index, copied)
		})
		requireServedBy(c, 3, "a", "new")
	})
}
