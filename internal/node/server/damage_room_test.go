package server_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// roomForOneStore is a disk that is full for as long as it has a store that was set aside.
type roomForOneStore struct{ vfs.FS }

func (fs roomForOneStore) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const total = 1 << 30
	usage := vfs.DiskUsage{TotalBytes: total, UsedBytes: total / 2, AvailBytes: total / 2}
	if _, err := fs.Stat(servertest.Dir + "/aside-1"); err == nil {
		usage.UsedBytes, usage.AvailBytes = total, 0
	}
	return usage, nil
}

func TestDamagedNodeHealsOnADiskThatIsHalfFull(t *testing.T) {
	r := startRotten(t, 3, halfFull)
	r.ruin()
	r.meet()
	r.awaitLife(0, 1)
	require.False(t, r.hasSetAside(0))
	r.requireWhole()
}

func halfFull(cfg *server.Config) { cfg.FS = roomForOneStore{cfg.FS} }

func TestOldDiskHealsThoughItIsHalfFull(t *testing.T) {
	c := start(t, 3, halfFull)
	old := c.CopyDisk(0)
	c.put("v")
	c.Restart(0)
	c.awaitHealthy()
	c.SetDisk(0, old)
	c.Launch(0)
	c.awaitLife(0, 1)
	c.requireServedBy(0, "v")
}

// requireAsideStays fails unless the status names a node's aside-1, which is still there after several more looks.
func (c cluster) requireAsideStays(i int) {
	c.t.Helper()
	eventually(c.t, func(t *assert.CollectT) {
		status, err := c.db.Status(c.ctx)
		require.NoError(t, err)
		require.Regexp(t, fmt.Sprintf("Node %d has less room .*: /store/aside-1", i+1), status.Notes)
	})
	servertest.Never(c.t, func() bool { return !c.hasSetAside(i) }, 2*time.Second, 50*time.Millisecond)
}

// R13: had one of the others started from an old disk, this one would have the only copy of some writes.
func TestStoreThatWasAbandonedIsNeverDeleted(t *testing.T) {
	c := start(t, 3, halfFull)
	c.put("v")
	for i := range 3 {
		c.Crash(i)
	}
	c.Launch(0)
	c.Launch(1)
	eventually(t, func(t *assert.CollectT) { require.NoError(t, c.db.Abandon(c.ctx, 3)) })
	c.Launch(2)
	c.requireAsideStays(2)
}

// R13: the engine may be the last of another cluster.
func TestEngineOfAnotherStoreIsNeverDeleted(t *testing.T) {
	c := start(t, 3, halfFull)
	other := servertest.Start(t, 1)
	other.Stop(0)
	c.Stop(2)
	const engine = servertest.Dir + "/data/engine"
	require.NoError(t, c.Disk(2).RemoveAll(engine))
	_, err := vfs.Clone(other.Disk(0), c.Disk(2), engine, engine)
	require.NoError(t, err)
	c.Launch(2)
	c.requireAsideStays(2)
}

// R13: the need for room arises while the other two nodes are away.
func TestSpareStoreStaysWhileARangeHasOneReplica(t *testing.T) {
	var crowded atomic.Bool
	c := start(t, 3, func(cfg *server.Config) {
		if crowded.Load() {
			halfFull(cfg)
		}
	})
	c.Stop(0)
	require.NoError(t, c.Disk(0).RemoveAll(servertest.Dir+"/data/log"))
	c.Launch(0)
	c.awaitLife(0, 1)
	require.True(t, c.hasSetAside(0), "there is room")
	c.Stop(1)
	c.Stop(2)
	c.Stop(0)
	crowded.Store(true)
	c.Launch(0)
	servertest.Never(t, func() bool { return !c.hasSetAside(0) }, 6*time.Second, 50*time.Millisecond)
	c.Launch(1)
	c.Launch(2)
	eventually(t, func(t *assert.CollectT) { require.False(t, c.hasSetAside(0)) })
}
