package lsm

import (
	"context"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// A store may have to stay damaged for long, while its ranges need it.
func TestDamageInCompactionsWayIsReportedAndSlowsNoWriter(t *testing.T) {
	inBubble(t, 1<<20, nil, func(t *testing.T, db *DB, fs vfs.FS) {
		fill(t, db, 5000, 1)
		require.NoError(t, db.Flush())
		names, err := fs.List("tree")
		require.NoError(t, err)
		file, err := fs.OpenReadWrite("tree/"+slices.Min(names), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		content, err := io.ReadAll(file)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte{content[len(content)/2] ^ 1}, int64(len(content)/2))
		require.NoError(t, err)
		require.NoError(t, file.Close())
		require.Nil(t, db.Damage())

		for ts := range uint64(40) {
			fill(t, db, 5000, 2+ts)
			require.NoError(t, db.Flush())
			time.Sleep(5 * time.Second)
		}
		require.ErrorIs(t, db.Damage(), ErrDamaged)
		require.Less(t, db.Metrics().Runs, slowBacklog)
		began := time.Now()
		fill(t, db, 5000, 1000)
		require.Less(t, time.Since(began), 100*time.Millisecond)
	})
}

func TestBadSectorIsDamage(t *testing.T) {
	inBubble(t, 1<<20, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	}, func(t *testing.T, db *DB, _ vfs.FS) {
		fill(t, db, 10, 1)
		require.NoError(t, db.Flush())
		v := db.Pin()
		defer v.Close()
		_, err := read(v, Everything, 0)
		require.ErrorIs(t, err, ErrDamaged)
		require.NotNil(t, db.Damage())
	})
}

// A replacement whose manifest fails has been made already, and making it again would empty its span.
func TestPatientReplacementIsMadeOnce(t *testing.T) {
	for _, failing := range []string{tableSuffix, manifestName} {
		var full atomic.Bool
		inBubble(t, 1<<20, func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, failing) {
				return syscall.ENOSPC
			}
			return nil
		}, func(t *testing.T, db *DB, _ vfs.FS) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			db.Persevere(ctx)
			fill(t, db, 10, 1)
			tables := db.NewBuilder()
			defer tables.Discard()
			require.NoError(t, tables.Add(entry.Append(nil, numbered(3), 2, []byte("new"))))
			require.NoError(t, tables.Finish())
			full.Store(true)
			var meanwhile error
			time.AfterFunc(time.Minute, func() {
				meanwhile = db.FlushTrouble()
				full.Store(false)
			})
			require.NoError(t, db.Replace([]span.Span{Everything}, tables, &Batch{}))
			require.ErrorIs(t, meanwhile, syscall.ENOSPC)
			require.NoError(t, db.FlushTrouble())
			v := db.Pin()
			defer v.Close()
			rows, err := read(v, Everything, 0)
			require.NoError(t, err)
			require.Len(t, rows, 1)
		})
	}
}
