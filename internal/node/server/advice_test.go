package server_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// U6: node 1 comes back with the disk of its first life, while the users' range needs that of its second.
func TestDiskOfAnEarlierLifeEndsNoLifeThatARangeNeeds(t *testing.T) {
	c := start(t, 4, func(cfg *server.Config) { cfg.Limits.NoLevelling = true })
	c.awaitHealthy()
	c.Stop(0)
	forgotten := c.CopyDisk(0)
	c.Wipe(0)
	c.Launch(0)
	c.awaitLife(0, 1)
	present := wire.NewStoreID(1, 1)
	c.place(keys.Systems.Start, present, 2, 3)
	c.place(keys.Users.Start, present, 2, 4)
	c.put("kept")
	c.awaitHealthy()

	c.Stop(3)
	c.Stop(0)
	right := c.CopyDisk(0)
	c.SetDisk(0, forgotten)
	c.Launch(0)
	eventually(t, func(t *assert.CollectT) { require.ErrorContains(t, c.Node(0).Ready(), "no majority is left") })
	c.SetDisk(0, right)
	c.Launch(0)
	c.Launch(3)
	c.requireValue("kept")
	c.awaitLife(0, 1)
}

func TestStatusTellsANodeThatRunsWithoutItsStoreFromASilentOne(t *testing.T) {
	c := start(t, 3)
	c.awaitHealthy()
	c.Stop(1)
	c.Stop(2)
	require.NoError(t, c.Disk(2).RemoveAll(data+"/log"))
	c.Launch(2)
	eventually(t, func(t *assert.CollectT) {
		status, err := c.db.Status(c.ctx)
		require.NoError(t, err)
		said := strings.Join(status.Problems, "\n")
		require.Contains(t, said, fmt.Sprintf("Node 2 at %s does not answer", c.Endpoints()[1]))
		require.Contains(t, said, fmt.Sprintf("Node 3 at %s is running, but takes part in no range: the node is waiting to rejoin", c.Endpoints()[2]))
	})
}

func TestNodeOfTwoIsNotCalledDrained(t *testing.T) {
	c := start(t, 2)
	require.ErrorIs(t, c.db.Drain(within(t, 20*time.Second), 2), waybill.ErrRefused)
}

// U5
func TestNodeOnLoopbackFoundsNoClusterWhileTheStoresOfItsOwnLieElsewhere(t *testing.T) {
	t.Parallel()
	disk, strayed := vfs.NewMem(), false
	c := servertest.Start(t, 3, func(cfg *server.Config) {
		cfg.FS, cfg.Dir, cfg.LocalStores = disk, "/nodes/"+cfg.Listener.Addr().String(), "/cache"
		if strayed {
			cfg.Dir, cfg.Join = "/elsewhere/store", nil
		}
	})
	for i := range 3 {
		c.Stop(i)
	}
	strayed = true
	c.Launch(0)
	require.ErrorContains(t, c.Init(0), "as node 1 of cluster")

	require.NoError(t, disk.RemoveAll("/nodes"))
	require.NoError(t, c.Init(0), "a note alone stands in nobody's way")
}
