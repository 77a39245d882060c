package restore_test

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/jobs/restore"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// sized is a disk of a fixed size, which its files fill.
type sized struct {
	vfs.FS
	bytes uint64
}

func (d sized) GetDiskUsage(string) (vfs.DiskUsage, error) {
	used := min(d.used(servertest.Dir), d.bytes)
	return vfs.DiskUsage{TotalBytes: d.bytes, UsedBytes: used, AvailBytes: d.bytes - used}, nil
}

func (d sized) used(dir string) (bytes uint64) {
	names, _ := d.List(dir) // A file that has gone takes no room.
	for _, name := range names {
		if info, err := d.Stat(d.PathJoin(dir, name)); err == nil && info.IsDir() {
			bytes += d.used(d.PathJoin(dir, name))
		} else if err == nil {
			bytes += uint64(info.Size())
		}
	}
	return bytes
}

func TestRestoreFitsThoughOneDiskLacksRoomForAnEvenShare(t *testing.T) {
	t.Parallel()
	const rows, rowBytes = 3000, 8 << 10
	blobs := blobtest.NewMemory().Faulty
	usual := func(cfg *server.Config) {
		cfg.Limits.Backup, cfg.Limits.Restore = backup.Limits{}, restore.Limits{UnitBytes: 512 << 10}
		cfg.Limits.Ingest.MinSplitBytes = 256 << 10
	}
	source := start(t, 1, blobs, usual)
	_, err := source.db.ImportRows(t.Context(), func(yield func(waybill.Row, error) bool) {
		for i, more := 0, true; i < rows && more; i++ {
			value := make([]byte, rowBytes)
			rand.Read(value)
			more = yield(waybill.Row{Key: fmt.Appendf(nil, "k/%05d", i), Value: value}, nil)
		}
	}, waybill.ImportOptions{})
	require.NoError(t, err)
	source.backUp()

	started := 0
	c := start(t, 5, blobs, usual, func(cfg *server.Config) {
		size := uint64(1 << 30)
		started++
		if started == 5 {
			size = rows * rowBytes / 2
		}
		cfg.FS = sized{cfg.FS, size}
	})
	restored, err := c.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest})
	require.NoError(t, err)
	require.EqualValues(t, rows, restored.Rows)
}
