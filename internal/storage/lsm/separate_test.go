package lsm

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/crashfs"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/test/bubble"
)

func numberedSpan(from, to int) span.Span { return span.Span{Start: numbered(from), End: numbered(to)} }

// ingestAmong gives an owner a table of some keys, whose timestamp is its ID.
func ingestAmong(t *testing.T, db *DB, id uint64, from, to int) error {
	var all []row
	for i := from; i < to; i++ {
		all = append(all, row{name{string(numbered(i)), id}, strings.Repeat(fmt.Sprint(i), 5)})
	}
	_, err := db.IngestSeparate(tableOf(t, db, all), "", id)
	return err
}

func countAt(t *testing.T, db *DB, ts uint64) (n int) {
	v := db.Pin()
	defer v.Close()
	all, err := read(v, Everything, 0)
	require.NoError(t, err)
	for _, r := range all {
		if r.ts == ts {
			n++
		}
	}
	return n
}

func releaseAll(db *DB) { db.Release(func(uint64) bool { return true }, func(span.Span) {}) }

func TestADroppedRunIsFreedWithNothingRewritten(t *testing.T) {
	inBubble(t, 1<<20, nil, func(t *testing.T, db *DB, fs vfs.FS) {
		readByLastRelease := func() bool {
			_, err := statefile.Read(fs, db.path(manifestName), 1)
			return err == nil
		}
		fill(t, db, 3000, 1)
		for from := 0; from < 3000; from += 1000 {
			require.NoError(t, ingestAmong(t, db, 7, from, from+1000))
		}
		require.NoError(t, db.Compact())
		require.False(t, readByLastRelease())
		before := db.Metrics()

		var b Batch
		b.Set([]byte("fence"), 0)
		require.NoError(t, db.Commit(&b))
		db.Drop(numberedSpan(0, 1500), 7)
		require.Equal(t, 1500, countAt(t, db, 7))
		db.Drop(numberedSpan(1500, 3000), 7)
		require.Zero(t, countAt(t, db, 7))
		require.Equal(t, 3000, countAt(t, db, 1))

		time.Sleep(3 * idleTime)
		names, err := fs.List("tree")
		require.NoError(t, err)
		tables := 0
		for _, r := range db.state.Load().runs {
			tables += len(r.slices)
		}
		require.Equal(t, tables, strings.Count(strings.Join(names, " "), tableSuffix))
		require.Less(t, db.Metrics().TableBytes, before.TableBytes)
		require.Equal(t, before.CompactedBytes, db.Metrics().CompactedBytes)
		require.True(t, readByLastRelease())
	})
}

func TestADropIsDurableWithTheBatchesBeforeIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		disk := crashfs.New()
		db := openOn(t, disk, 1<<20)
		defer func() { require.NoError(t, db.Close()) }()
		afterCrash := func() int {
			again := openOn(t, disk.CrashClone(vfs.CrashCloneCfg{}), 1<<20)
			defer func() { require.NoError(t, again.Close()) }()
			return countAt(t, again, 7)
		}
		require.NoError(t, ingestAmong(t, db, 7, 0, 100))
		var b Batch
		b.Erase(numbered(5), 7)
		require.NoError(t, db.Commit(&b))
		require.NoError(t, db.Flush())
		fill(t, db, 10, 1)
		db.Drop(Everything, 7)
		require.NoError(t, db.CompactRuns(func(runs int) (first, target int) { return 0, runs - 1 }))
		require.Equal(t, 99, afterCrash(), "the rows are back, and the erasure still counts")
		require.NoError(t, db.Flush())
		require.Zero(t, afterCrash())
	})
}

func TestATableStaysOutOfASeparateRunIfItMustOutrankAnEntry(t *testing.T) {
	inBubble(t, 1<<20, nil, func(t *testing.T, db *DB, _ vfs.FS) {
		var b Batch
		b.Erase(numbered(5), 7)
		b.Set(numbered(15), 7, []byte("earlier"))
		require.NoError(t, db.Commit(&b))
		require.ErrorIs(t, ingestAmong(t, db, 7, 0, 10), ErrNotSeparate)
		require.NoError(t, db.Compact())
		require.ErrorIs(t, ingestAmong(t, db, 7, 10, 20), ErrNotSeparate)
		require.NoError(t, ingestAmong(t, db, 7, 20, 30))
		require.ErrorIs(t, ingestAmong(t, db, 7, 29, 40), ErrNotSeparate)
		require.Equal(t, 11, countAt(t, db, 7))
	})
}

func TestReleasedRunsMakeRoomForMore(t *testing.T) {
	inBubble(t, 1<<20, nil, func(t *testing.T, db *DB, _ vfs.FS) {
		fill(t, db, 100, 1)
		for id := uint64(2); id < 2+mostSeparate; id++ {
			require.NoError(t, ingestAmong(t, db, id, 0, 100))
		}
		require.ErrorIs(t, ingestAmong(t, db, 100, 0, 100), ErrNotSeparate)
		for id := uint64(100); id < 130; id++ {
			releaseAll(db)
			synctest.Wait()
			require.NoError(t, db.Settle())
			require.NoError(t, ingestAmong(t, db, id, 0, 100))
		}
		require.NoError(t, db.Compact())
		require.Equal(t, 2, db.Metrics().Runs, "all is merged but what has not been released")
		require.Equal(t, 100, countAt(t, db, 100))
	})
}

func TestALargeReleasedRunSinksWithNoWrites(t *testing.T) {
	inBubble(t, 2<<10, nil, func(t *testing.T, db *DB, _ vfs.FS) {
		fill(t, db, 100, 1)
		require.NoError(t, db.Compact())
		for from := 0; from < 20_000; from += 2000 {
			require.NoError(t, ingestAmong(t, db, 7, from, from+2000))
		}
		whole := db.state.Load().separateRuns()[0].bytes
		releaseAll(db)
		time.Sleep(time.Minute)
		left, _ := db.state.Load().weigh(db.state.Load().separateRuns())
		require.Less(t, left, whole/4)
		require.Equal(t, 20_000, countAt(t, db, 7))
	})
}

// Joined tables reach over keys of which no range will ever clear any.
func TestNoEmptySliceOutlastsASeparateRunsEntries(t *testing.T) {
	inBubble(t, 1<<20, nil, func(t *testing.T, db *DB, _ vfs.FS) {
		far := []row{{name{string(numbered(0)), 7}, "a"}, {name{string(numbered(100)), 7}, "b"}}
		_, err := db.IngestSeparate(tableOf(t, db, far), "", 7)
		require.NoError(t, err)
		db.Drop(numberedSpan(0, 10), 7)
		require.NoError(t, db.Replace([]span.Span{numberedSpan(90, 110)}, db.NewBuilder(), &Batch{}))
		require.Zero(t, db.Metrics().TableBytes)
	})
}
