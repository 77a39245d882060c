package diskspace

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// oneFile is a disk of 2 GiB that has 100 MiB free, but for its one file.
type oneFile struct{ vfs.FS }

func (fs oneFile) GetDiskUsage(string) (vfs.DiskUsage, error) {
	stat, err := fs.Stat("file")
	if err != nil {
		return vfs.DiskUsage{}, err
	}
	free := uint64(100<<20 - stat.Size())
	return vfs.DiskUsage{UsedBytes: 2<<30 - free, AvailBytes: free}, nil
}

func TestGrowingFileSparesTheLogAndWhatOthersHaveReserved(t *testing.T) {
	d := New(oneFile{vfs.NewMem()}, "", 7)
	fitting := func(category vfs.DiskWriteCategory, reserved uint64) (mib int) {
		file, err := d.Reserving(map[vfs.DiskWriteCategory]Limit{"compaction": Compacted}).Create("file", category)
		require.NoError(t, err)
		defer file.Close()
		release, err := d.Reserve(t.Context(), reserved, Replicated)
		require.NoError(t, err)
		defer release()
		for ; mib < 50; mib++ {
			if _, err := file.Write(make([]byte, 1<<20)); err != nil {
				require.ErrorIs(t, err, syscall.ENOSPC)
				break
			}
		}
		return mib
	}
	require.Equal(t, 35, fitting("compaction", 0))
	require.Equal(t, 15, fitting("compaction", 20<<20))
	require.Equal(t, 50, fitting("flush", 0))
	require.Zero(t, d.reserved)
}
