package lsm

import (
	"log/slog"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// XFS reports a corrupt inode at any call that needs it.
func TestAFileSystemsCorruptionIsDamage(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	options := Options{FS: disk, Dir: "store", CacheBytes: 1 << 20, BufferBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)}
	db, err := Open(options)
	require.NoError(t, err)
	fill(t, db, 10, 1)
	require.NoError(t, db.Flush())
	require.NoError(t, db.Close())
	for _, failing := range []errorfs.OpKind{errorfs.OpStat, errorfs.OpOpen, errorfs.OpFileReadAt} {
		options.FS = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == failing && strings.HasSuffix(op.Path, tableSuffix) {
				return syscall.EUCLEAN
			}
			return nil
		}))
		db, err := Open(options)
		if err == nil {
			v := db.Pin()
			_, err = read(v, Everything, 0)
			v.Close()
			require.NoError(t, db.Close())
		}
		require.ErrorIs(t, err, ErrDamaged)
	}
}
