package server_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/placement/slowness"
)

const slowRanges = 150

// startWithSlowDisks returns three nodes that share many leases, and the time that each one's syncs take.
func startWithSlowDisks(t *testing.T) (cluster, *[3]atomic.Int64) {
	t.Parallel()
	syncTimes, started := new([3]atomic.Int64), 0
	c := connect(t, servertest.Start(t, 3, func(cfg *server.Config) {
		syncTime := &syncTimes[started]
		started++
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				time.Sleep(time.Duration(syncTime.Load()))
			}
			return nil
		}))
	}))
	t.Cleanup(func() {
		for i := range syncTimes {
			syncTimes[i].Store(0)
		}
	})
	c.awaitHealthy()
	var bounds [][]byte
	for i := range slowRanges {
		bounds = append(bounds, fmt.Appendf(nil, "r%03d", i))
	}
	require.NoError(t, c.db.Split(c.ctx, bounds...))
	c.awaitNode(0, func(n waybill.Node) bool { return n.Leases > slowRanges/4 && n.Leases < slowRanges/2 })
	return c, syncTimes
}

func (c cluster) awaitNode(i int, ok func(waybill.Node) bool) {
	c.t.Helper()
	eventually(c.t, func(t *assert.CollectT) {
		nodes, err := c.db.Nodes(c.ctx)
		require.NoError(t, err)
		require.True(t, nodes[i].Live && ok(nodes[i]), "%+v", nodes[i])
	})
}

func TestNodeWithASlowDiskHoldsNoLeaseUntilItIsWell(t *testing.T) {
	c, syncTimes := startWithSlowDisks(t)
	syncTimes[0].Store(int64(350 * time.Millisecond))
	began := time.Now()
	// A lease on its way is nobody's, and may come back if its handoff fails.
	eventually(t, func(t *assert.CollectT) {
		nodes, err := c.db.Nodes(c.ctx)
		require.NoError(t, err)
		require.True(t, nodes[0].Live && nodes[0].DiskSlow && nodes[0].Leases == 0, "%+v", nodes[0])
		require.Equal(t, nodes[0].Replicas, nodes[1].Leases+nodes[2].Leases)
	})
	t.Logf("its leases were gone after %v", time.Since(began))

	require.ErrorContains(t, c.db.TransferLease(c.ctx, []byte(key), 1), "node 1 is slow")
	for i := range slowRanges {
		// A lease that was moved by hand stays for a minute, so most are left alone, to come back.
		require.NoError(t, c.db.MoveLease(c.ctx, fmt.Appendf(nil, "r%03d", i%(slowRanges/5))))
		c.put(fmt.Sprint(i))
		nodes, err := c.db.Nodes(c.ctx)
		require.NoError(t, err)
		require.Zero(t, nodes[0].Leases)
	}
	status, err := c.db.Status(c.ctx)
	require.NoError(t, err)
	require.Contains(t, fmt.Sprint(status.Problems), "Node 1 is slow: its disk is much slower")

	syncTimes[0].Store(0)
	c.awaitNode(0, func(n waybill.Node) bool { return !n.DiskSlow && n.Leases > 0 })
	c.requireServedBy(0, fmt.Sprint(slowRanges-1))
}

func TestNoNodeGivesItsLeasesAwayIfAllDisksAreSlow(t *testing.T) {
	c, syncTimes := startWithSlowDisks(t)
	for i := range syncTimes {
		syncTimes[i].Store(int64(time.Duration(300+50*i) * time.Millisecond))
	}
	for began := time.Now(); time.Since(began) < 4*time.Second; {
		c.put("v")
		nodes, err := c.db.Nodes(c.ctx)
		require.NoError(t, err)
		for _, n := range nodes {
			require.False(t, n.DiskSlow)
		}
	}
}

// A node on probation takes and keeps the leases that are placed on it, and a damaged store is not rebuilt while it has one.
func TestDiskFaultEndsAProbation(t *testing.T) {
	c := start(t, 1)
	c.put("v")
	c.Node(0).FindDamageOnProbation(slowness.CPU)
	eventually(t, func(t *assert.CollectT) {
		require.ErrorContains(t, c.db.TransferLease(c.ctx, []byte(key), 1), "node 1 is slow")
	})
	c.awaitNode(0, func(n waybill.Node) bool { return n.DiskSlow && n.SlowCause == "" })
}
