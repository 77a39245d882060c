package server_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// The disk fills just after the new store's first frame is synced.
func TestDiskThatFillsAsAStoreIsMadeDoesNotStopTheNode(t *testing.T) {
	var synced, refused atomic.Bool
	c := servertest.Start(t, 1, func(cfg *server.Config) {
		cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			switch {
			case !strings.Contains(op.Path, "data.new") || !strings.HasSuffix(op.Path, ".seg"):
			case op.Kind == errorfs.OpFileSyncData:
				synced.Store(true)
			case op.Kind == errorfs.OpFileWriteAt && synced.Load():
				refused.Store(true)
				return syscall.ENOSPC
			}
			return nil
		}))
	})
	require.True(t, refused.Load())
	require.NoError(t, c.Node(0).Ready())
}

// smallDisk has 1 GiB, of which so many MiB are free.
type smallDisk struct {
	vfs.FS
	free *atomic.Uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := d.free.Load() << 20
	return vfs.DiskUsage{TotalBytes: 1 << 30, UsedBytes: 1<<30 - free, AvailBytes: free}, nil
}

// Its last 5% is less than compactions must leave.
func TestSmallDiskRefusesWritesWhileCompactionsStillHaveRoom(t *testing.T) {
	t.Parallel()
	var free atomic.Uint64
	free.Store(200)
	c := connect(t, servertest.Start(t, 1, func(cfg *server.Config) { cfg.FS = smallDisk{cfg.FS, &free} }))
	c.put("v")
	free.Store(190)
	eventually(t, func(t *assert.CollectT) {
		_, err := c.db.Put(c.ctx, []byte("other"), nil)
		require.ErrorIs(t, err, waybill.ErrDiskFull)
	})
}

// deleteBatch deletes so many keys that followers have to fetch the entry.
func (c cluster) deleteBatch() {
	c.t.Helper()
	txn := waybill.NewTxn()
	for i := range 1000 {
		txn.Delete(fmt.Appendf(nil, "k%0300d", i))
	}
	_, err := c.db.Exec(c.ctx, txn)
	require.NoError(c.t, err)
}

func TestLargeDeletesGoOnWhenEveryDiskIsFull(t *testing.T) {
	t.Parallel()
	var percent atomic.Uint64
	c := connect(t, servertest.Start(t, 3, func(cfg *server.Config) { cfg.FS = gauged{cfg.FS, &percent} }))
	c.awaitHealthy()
	percent.Store(100)
	c.deleteBatch()
	c.deleteBatch()
}

func TestFullFollowerCatchesUpOnceItsRangeNeedsIt(t *testing.T) {
	t.Parallel()
	var percents [3]atomic.Uint64
	started := 0
	c := connect(t, servertest.Start(t, 3, func(cfg *server.Config) {
		cfg.FS = gauged{cfg.FS, &percents[started]}
		started++
	}))
	c.awaitHealthy()
	eventually(t, func(t *assert.CollectT) { require.NoError(t, c.db.TransferLease(c.ctx, []byte("k"), 1)) })
	percents[2].Store(99)
	for range 4 {
		c.deleteBatch()
	}
	c.Stop(1)
	c.deleteBatch()
}
