package storev2

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/storage/lsm"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

var quiet = slog.New(slog.DiscardHandler)

func create(t *testing.T, disk vfs.FS) *pebble.DB {
	o := pebbleOptions(disk, quiet)
	o.ErrorIfNotExists = false
	db, err := pebble.Open("engine", o)
	require.NoError(t, err)
	return db
}

func options(disk vfs.FS) lsm.Options {
	return lsm.Options{FS: disk, Dir: "engine", CacheBytes: 1 << 20, BufferBytes: 4 << 10, Logger: quiet}
}

func describe(key []byte, ts uint64, value []byte) string {
	return fmt.Sprintf("%q %d %x", key, ts, value)
}

// oldRows stores rows as the first release did, and describes them.
func oldRows(t *testing.T, set func(key, value []byte) error) (all []string) {
	noise, value := rand.NewChaCha8([32]byte{}), make([]byte, 100)
	add := func(key string, ts uint64) {
		_, _ = noise.Read(value)
		stored := append([]byte(key), 0)
		if ts != 0 {
			stored = append(binary.BigEndian.AppendUint64(stored, ts), 9)
		}
		require.NoError(t, set(stored, value))
		all = append(all, describe([]byte(key), ts, value))
	}
	add("lname", 0)
	add("rkind\x00\x01\x09", 0)
	for i := range 300 {
		for _, end := range []string{"", "\x00"} {
			add(fmt.Sprintf("v%04d%s", i, end), 1<<60)
			add(fmt.Sprintf("v%04d%s", i, end), 256)
		}
	}
	return all
}

func contents(t *testing.T, disk vfs.FS) (all []string) {
	db, err := lsm.Open(options(disk))
	require.NoError(t, err)
	view := db.Pin()
	it := view.Scan(lsm.Everything, 0)
	for ok := it.SeekGE(nil); ok; ok = it.Next() {
		for e := it.Version(entry.Latest); e != nil; e = it.Version(e.Timestamp() - 1) {
			if all = append(all, describe(e.Key(), e.Timestamp(), e.Value())); e.Timestamp() == 0 {
				break
			}
		}
	}
	require.NoError(t, it.Close())
	view.Close()
	require.NoError(t, db.Close())
	return all
}

func TestMigrationGoesOnAfterAPowerCutAtAnySync(t *testing.T) {
	disk := vfs.NewCrashableMem()
	old := create(t, disk)
	written := 0
	want := oldRows(t, func(key, value []byte) error {
		written++
		if written%200 == 0 {
			require.NoError(t, old.Flush())
		}
		return old.Set(key, value, pebble.NoSync)
	})
	require.NoError(t, old.Flush())
	require.NoError(t, old.Close())

	var mu sync.Mutex
	var cuts []*vfs.MemFS
	require.NoError(t, Migrate(options(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			mu.Lock()
			defer mu.Unlock()
			n := len(cuts)
			cuts = append(cuts, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: n % 2 * 50, RNG: rand.New(rand.NewPCG(uint64(n), 0))}))
		}
		return nil
	})))))
	require.Greater(t, len(cuts), 20)
	for _, cut := range append(cuts, disk) {
		require.NoError(t, Migrate(options(cut)))
		require.True(t, slices.Equal(want, contents(t, cut)))
		names, err := cut.List("engine")
		require.NoError(t, err)
		require.Equal(t, []string{movedName}, slices.DeleteFunc(names, lsm.Owns))
	}
}

func TestLostDatabaseIsNotMigratedToAnEmptyTree(t *testing.T) {
	require.True(t, api.HasCode(Migrate(options(vfs.NewMem())), api.Code_DAMAGED))
}

func TestTableInAnOldLogEntryIsRead(t *testing.T) {
	var file objstorage.MemObj
	w := sstable.NewWriter(&file, pebbleOptions(vfs.NewMem(), quiet).MakeWriterOptions(0, sstable.TableFormatPebblev6))
	want := oldRows(t, w.Set)
	require.NoError(t, w.Close())
	var got []string
	require.NoError(t, ReadTable(file.Data(), func(key []byte, ts uint64, value []byte) { got = append(got, describe(key, ts, value)) }))
	require.Equal(t, want, got)
}
