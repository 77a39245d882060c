package server_test

import (
	"context"
	"strconv"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server"
)

// underTraffic fails the test if any request fails while during runs.
func (c cluster) underTraffic(keys [][]byte, during func()) {
	running, stop := context.WithCancel(c.ctx)
	defer stop()
	var traffic errgroup.Group
	traffic.Go(func() (err error) {
		for i := 0; running.Err() == nil && err == nil; i++ {
			_, err = c.db.Put(c.ctx, keys[i%len(keys)], []byte(strconv.Itoa(i)))
		}
		return err
	})
	during()
	stop()
	require.NoError(c.t, traffic.Wait())
}

func (c cluster) nodes() []waybill.Node {
	nodes, err := c.db.Nodes(c.ctx)
	require.NoError(c.t, err)
	return nodes
}

func TestDrainOutlastsARestartUntilUndrain(t *testing.T) {
	c := start(t, 3)
	c.underTraffic(c.split(20), func() { require.NoError(t, c.db.Drain(c.ctx, 1)) })
	require.Zero(t, c.nodes()[0].Leases)
	c.Stop(0)
	c.Launch(0)
	c.awaitHealthy()
	eventually(t, func(t *assert.CollectT) { require.ErrorContains(t, c.Node(0).Ready(), "draining") })
	require.ErrorContains(t, c.db.TransferLease(c.ctx, []byte(key), 1), "draining")

	require.NoError(t, c.db.Drain(c.ctx, 2))
	require.ErrorContains(t, c.db.Drain(c.ctx, 3), `no other replica can take the lease of 24 ranges (3 of the cluster's own, range 4 from ""`)
	require.False(t, c.nodes()[2].Draining)

	require.NoError(t, c.db.Undrain(c.ctx, 1))
	require.NoError(t, c.db.TransferLease(c.ctx, []byte(key), 1))
}

func TestDecommissionedNodeStopsAndStaysOut(t *testing.T) {
	c := start(t, 4)
	c.put("v")
	c.underTraffic(c.split(20), func() { require.NoError(t, c.db.Decommission(c.ctx, 1, nil)) })
	for _, r := range c.ranges(waybill.Span{}) {
		require.Equal(t, []int{2, 3, 4}, r.Replicas)
	}
	require.NoError(t, c.AwaitExit(0))
	c.awaitHealthy()
	require.Len(t, c.nodes(), 3)
	require.NoError(t, c.db.Decommission(c.ctx, 1, nil), "it can be repeated")
	require.ErrorContains(t, c.db.Undrain(c.ctx, 1), "no member any more")
	_, err := server.Start(c.Config(0))
	require.ErrorContains(t, err, "was decommissioned")

	c.Wipe(0)
	c.Restart(0)
	require.EqualValues(t, 5, c.Node(0).Store(), "an empty disk at its address is a new node")
	c.requireServedBy(4, "v")
}

func TestDeadNodeIsDecommissionedAndStopsWhenItReturns(t *testing.T) {
	c := start(t, 4)
	require.NoError(t, c.db.TransferLease(c.ctx, c.split(10)[0], 2))
	c.Crash(1)
	require.NoError(t, c.db.Decommission(c.ctx, 2, nil))
	c.awaitHealthy()
	c.Launch(1)
	require.NoError(t, c.AwaitExit(1))
}
