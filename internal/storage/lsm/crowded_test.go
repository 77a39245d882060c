package lsm

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/datadir/diskspace"
	"github.com/tallowmere/waybill/test/bubble"
)

func TestCompactionAloneMakesNoDiskCountAsFull(t *testing.T) {
	compactOnCrowdedDisk(t, (*DB).Compact)
}

// The first step frees no table, since each still has a slice.
func TestCompactionInStepsMakesNoDiskCountAsFull(t *testing.T) {
	compactOnCrowdedDisk(t, func(db *DB) error {
		most := span.Span{End: numbered(smallRows * 9 / 10)}
		_, err := db.compact(func(t *tree) (compaction, error) {
			return compaction{jobs: []job{{target: len(t.runs) - 1, merged: most, emptied: most}}, workers: 1, urgent: true}, nil
		})
		time.Sleep(time.Second)
		return err
	})
}

func compactOnCrowdedDisk(t *testing.T, compact func(*DB) error) {
	bubble.Test(t, func(t *testing.T) {
		shared := &sharedDisk{FS: vfs.NewMem(), total: diskBytes, allocated: map[string]int64{}}
		disk := diskspace.New(shared, "tree", 1)
		var full atomic.Bool
		watched := errorfs.Wrap(shared, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemove && disk.Full() {
				full.Store(true)
			}
			return nil
		}))
		db, err := Open(Options{FS: watched, Dir: "tree", Disk: disk, CacheBytes: 1 << 20, BufferBytes: 4 << 20, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		defer func() { require.NoError(t, db.Close()) }()
		for ts := range uint64(2) {
			fill(t, db, smallRows, 1+ts)
			require.NoError(t, db.Flush())
		}
		synctest.Wait()
		shared.leave(diskBytes - int64(diskspace.NewData.Of(diskBytes)) + onDisk(t, shared)/4)
		require.NoError(t, compact(db))
		require.False(t, disk.Full(), "afterwards")
		require.False(t, full.Load(), "meanwhile")
	})
}
