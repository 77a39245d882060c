package rescue_test

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server"
)

// smallDisk has 1 GiB, of which so many MiB are free.
type smallDisk struct {
	vfs.FS
	free *atomic.Uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	free := d.free.Load() << 20
	return vfs.DiskUsage{TotalBytes: 1 << 30, UsedBytes: 1<<30 - free, AvailBytes: free}, nil
}

// revertWithRoom starts an only survivor that must put a row back, and has so many MiB left.
func revertWithRoom(t *testing.T, left uint64) *cluster {
	var free atomic.Uint64
	free.Store(900)
	c := start(t, 3, func(cfg *server.Config) { cfg.FS = smallDisk{cfg.FS, &free} })
	c.stopThird()
	whole := must(c.db.Put(c.ctx, key(1), []byte("whole")))
	c.put(key(1), "given up")
	c.applyWhole(*c.planFor(2, 3), whole)
	free.Store(left)
	c.SetAlone(0)
	c.Launch(0)
	return c
}

func TestRevertUsesTheRoomThatNewDataIsRefused(t *testing.T) {
	c := revertWithRoom(t, 150)
	c.AwaitReady(0)
	require.Equal(t, "whole", string(must(c.db.Get(c.ctx, key(1)))))
	_, err := c.db.Put(c.ctx, key(2), nil)
	require.ErrorIs(t, err, waybill.ErrDiskFull)
}

func TestRevertThatHasBegunIsNotLeftHalfway(t *testing.T) {
	c := revertWithRoom(t, 60)
	c.awaitUnready(0, "a larger disk")
	plan := c.planFor(2, 3)
	require.ErrorContains(t, plan.ChoosePartial(true), "has begun to revert")

	plan.Aged = true // Nothing can finish it then.
	require.ErrorContains(t, plan.ChoosePartial(false), "could apply twice")
	require.NoError(t, plan.ChoosePartial(true))
}
