package lsm

import (
	"bytes"
	crand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
	"github.com/tallowmere/waybill/test/bubble"
)

func numbered(i int) []byte { return fmt.Appendf(nil, "key%08d", i) }

// fill writes n keys in a scattered order, with values of 100 bytes that do not compress.
func fill(t testing.TB, db *DB, n int, ts uint64) {
	noise, value := rand.NewChaCha8([32]byte{}), make([]byte, 100)
	var b Batch
	for i := range n {
		_, _ = noise.Read(value)
		b.Reset()
		b.Set(numbered(i*7919%n), ts, value)
		require.NoError(t, db.Commit(&b))
	}
}

func onDisk(t *testing.T, fs vfs.FS) (size int64) {
	names, err := fs.List("tree")
	require.NoError(t, err)
	for _, name := range names {
		stat, err := fs.Stat("tree/" + name)
		require.NoError(t, err)
		size += stat.Size()
	}
	return size
}

// inBubble runs a test on simulated time, with a tree whose disk first calls before.
func inBubble(t *testing.T, bufferBytes int64, before errorfs.InjectorFunc, test func(*testing.T, *DB, vfs.FS)) {
	bubble.Test(t, func(t *testing.T) {
		var fs vfs.FS = vfs.NewMem()
		if before != nil {
			fs = errorfs.Wrap(fs, before)
		}
		db := openOn(t, fs, bufferBytes)
		defer func() { require.NoError(t, db.Close()) }()
		test(t, db, fs)
	})
}

func TestEntrySetAndErasedBetweenFlushesReachesNoTable(t *testing.T) {
	inBubble(t, 1<<20, nil, func(t *testing.T, db *DB, _ vfs.FS) {
		fill(t, db, 100, 0)
		require.NoError(t, db.Flush())
		before := db.Metrics().TableBytes
		var b Batch
		for i := range 50 {
			b.Set(append(numbered(i), 'x'), 0, []byte("brief"))
			b.Erase(append(numbered(i), 'x'), 0)
		}
		require.NoError(t, errors.Join(db.Commit(&b), db.Flush()))
		require.Equal(t, before, db.Metrics().TableBytes)
	})
}

func TestIdleTreeGivesBackItsBufferAndThenLeavesTheDiskAlone(t *testing.T) {
	var calls atomic.Int64
	inBubble(t, 1<<20, func(errorfs.Op) error { calls.Add(1); return nil }, func(t *testing.T, db *DB, _ vfs.FS) {
		fill(t, db, 30_000, 1)
		time.Sleep(time.Minute)
		require.Less(t, db.Metrics().BufferBytes, db.idleBytes())
		before := calls.Load()
		time.Sleep(24 * time.Hour)
		require.Equal(t, before, calls.Load())
	})
}

func TestSpaceComesBack(t *testing.T) {
	const n = 20_000
	for name, drop := range map[string]func(db *DB) error{
		"from erased entries": func(db *DB) error {
			var b Batch
			for i := range n {
				if i%10 > 0 {
					b.Erase(numbered(i), 1)
				}
			}
			return db.CommitApart(&b)
		},
		"from tables of which a little is left": func(db *DB) error {
			var spans []span.Span
			for i := 0; i < n; i += 2000 {
				spans = append(spans, span.Span{Start: numbered(i + 200), End: numbered(i + 2000)})
			}
			return db.Replace(spans, db.NewBuilder(), &Batch{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, 256<<10, nil, func(t *testing.T, db *DB, fs vfs.FS) {
				fill(t, db, n, 1)
				time.Sleep(time.Minute)
				before := onDisk(t, fs)
				require.NoError(t, drop(db))
				time.Sleep(time.Minute)
				require.Less(t, onDisk(t, fs), before/4)
			})
		})
	}
}

func TestFrequentSmallFlushesDoNotRewriteALevel(t *testing.T) {
	inBubble(t, 4<<20, nil, func(t *testing.T, db *DB, _ vfs.FS) {
		fill(t, db, 50_000, 1)
		require.NoError(t, db.Compact())
		before := db.Metrics()
		var b Batch
		for ts := range uint64(100) {
			b.Reset()
			for range 20 {
				b.Set(numbered(rand.N(50_000)), 2+ts)
			}
			require.NoError(t, errors.Join(db.Commit(&b), db.Flush()))
			synctest.Wait()
			require.LessOrEqual(t, db.Metrics().Runs, 2*youngRuns)
		}
		require.Less(t, db.Metrics().CompactedBytes-before.CompactedBytes, before.TableBytes/4)
	})
}

func TestLargeTreeHasFewRunsAndRewritesLittle(t *testing.T) {
	inBubble(t, 32<<10, nil, func(t *testing.T, db *DB, _ vfs.FS) {
		const n = 40_000
		var b Batch
		for i := range n {
			b.Reset()
			b.Set(numbered(i*7919%n), 1, fmt.Appendf(nil, "%x%x%x%x", rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64()))
			require.NoError(t, db.Commit(&b))
			if i%100 == 0 {
				synctest.Wait()
			}
		}
		m := db.Metrics()
		t.Logf("%+v", m)
		require.LessOrEqual(t, m.Runs, youngRuns+3)
		require.Less(t, m.CompactedBytes, 15*m.TableBytes)
	})
}

func TestMergeCopiesTheBlocksThatNoNewKeyFallsIn(t *testing.T) {
	inBubble(t, 1<<20, nil, func(t *testing.T, db *DB, _ vfs.FS) {
		const n = 5000
		fill(t, db, n, 1)
		fill(t, db, n, 2)
		require.NoError(t, db.Compact())
		var b Batch
		for i := 7; i < n; i += 200 {
			b.Set(append(numbered(i), 'x'), 3, []byte("new"))
			b.Erase(numbered(i+1), 2)
		}
		require.NoError(t, db.Commit(&b))
		before := db.Pin()
		defer before.Close()
		copied := probe.Counts()["compaction_copied_a_block"]
		require.NoError(t, db.Compact())
		after := db.Pin()
		defer after.Close()
		want, err := read(before, Everything, 0)
		require.NoError(t, err)
		got, err := read(after, Everything, 0)
		require.NoError(t, err)
		require.True(t, slices.Equal(want, got))
		blocks := n * entry.Size(len(numbered(0)), 100) / db.BlockBytes()
		require.Greater(t, int(probe.Counts()["compaction_copied_a_block"]-copied), blocks/2)
	})
}

func TestCompactionTakesLittleSpareSpace(t *testing.T) {
	var peak atomic.Int64
	var disk atomic.Pointer[DB]
	inBubble(t, 32<<10, func(op errorfs.Op) error {
		if db := disk.Load(); db != nil && op.Kind == errorfs.OpCreate {
			db.mu.Lock()
			defer db.mu.Unlock()
			var spare int64
			for _, f := range db.obsolete {
				spare += f.FileBytes
			}
			peak.Store(max(peak.Load(), spare))
		}
		return nil
	}, func(t *testing.T, db *DB, _ vfs.FS) {
		fill(t, db, 10_000, 1)
		require.NoError(t, db.Compact())
		disk.Store(db)
		before := db.Metrics()
		for ts := range uint64(30) {
			var b Batch
			for i := range 200 {
				b.Set(numbered(i*50), 2+ts, []byte(crand.Text()+crand.Text()+crand.Text()+crand.Text()))
			}
			require.NoError(t, db.Commit(&b))
			synctest.Wait()
		}
		require.Greater(t, db.Metrics().CompactedBytes-before.CompactedBytes, before.TableBytes)
		require.Less(t, peak.Load(), before.TableBytes/3)
	})
}

func TestWritersWaitForAFullDiskAndLoseNothing(t *testing.T) {
	var full atomic.Bool
	inBubble(t, 32<<10, func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}, func(t *testing.T, db *DB, _ vfs.FS) {
		full.Store(true)
		var writer sync.WaitGroup
		writer.Go(func() { fill(t, db, 5000, 1) })
		time.Sleep(time.Minute)
		require.ErrorIs(t, db.Flush(), syscall.ENOSPC)
		require.Less(t, db.Metrics().BufferBytes, int64(4*32<<10))
		full.Store(false)
		writer.Wait()
		v := db.Pin()
		defer v.Close()
		all, err := read(v, Everything, 0)
		require.NoError(t, err)
		require.Len(t, all, 5000)
	})
}

func TestWritersAreSlowedWhileCompactionIsBehind(t *testing.T) {
	var unreadable atomic.Bool
	inBubble(t, 32<<10, func(op errorfs.Op) error {
		if unreadable.Load() && op.Kind == errorfs.OpFileReadAt {
			return syscall.ENOMEM
		}
		return nil
	}, func(t *testing.T, db *DB, _ vfs.FS) {
		unreadable.Store(true)
		start := time.Now()
		fill(t, db, 20_000, 1)
		require.Greater(t, time.Since(start), time.Second)
		unreadable.Store(false)
		time.Sleep(time.Minute)
		start = time.Now()
		fill(t, db, 1000, 2)
		require.Zero(t, time.Since(start))
	})
}

// Each batch moves a token between two keys, while buffers split, freeze and are flushed.
func TestReadersSeeWholeBatches(t *testing.T) {
	db := openOn(t, vfs.NewMem(), 256<<10)
	const tokens = 300
	var b Batch
	places := make([][]byte, tokens)
	for i := range places {
		places[i] = numbered(i)
		b.Set(places[i], 0)
	}
	require.NoError(t, db.Commit(&b))
	var done atomic.Bool
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for !done.Load() {
				v := db.Pin()
				all, err := read(v, Everything, 0)
				var backward []row
				it := v.Scan(Everything, 0)
				for ok := it.SeekLT(Everything.End); ok; ok = it.Prev() {
					backward = versions(backward, it, entry.Latest)
				}
				slices.Reverse(backward)
				assert.NoError(t, errors.Join(err, it.Close()))
				v.Close()
				assert.True(t, len(all) == tokens && slices.Equal(all, backward))
			}
		})
	}
	for step := range 30_000 {
		i := rand.N(tokens)
		b.Reset()
		b.Erase(places[i], 0)
		places[i] = append(numbered(rand.N(1<<20)), numbered(step)...)
		b.Set(places[i], 0)
		require.NoError(t, db.Commit(&b))
	}
	done.Store(true)
	readers.Wait()
	require.NoError(t, db.Close())
}

func TestNoDamagedByteChangesWhatIsRead(t *testing.T) {
	fs := vfs.NewCrashableMem()
	db := openOn(t, fs, 64<<10)
	fill(t, db, 30, 1)
	fill(t, db, 30, 2)
	v := db.Pin()
	want, err := read(v, Everything, 0)
	v.Close()
	require.NoError(t, errors.Join(err, db.Close()))
	check := func(fs vfs.FS) (err error) {
		db, err := Open(Options{FS: fs, Dir: "tree", CacheBytes: 1 << 20, BufferBytes: 64 << 10, Logger: db.opts.Logger})
		if err != nil {
			return err
		}
		v := db.Pin()
		var got []row
		for i := range 30 {
			it := v.Find(numbered(i), false)
			got = versions(got, it, entry.Latest)
			err = errors.Join(err, it.Close())
		}
		v.Close()
		require.True(t, err != nil || slices.Equal(want, got))
		return errors.Join(err, db.Close())
	}
	damaged := func(err error) bool { return errors.Is(err, ErrDamaged) || api.HasCode(err, api.Code_DAMAGED) }
	for _, name := range []string{"tree/MANIFEST", "tree/000001.table"} {
		data, err := fs.UnsafeGetFileDataBuffer(name)
		require.NoError(t, err)
		// The manifest has its own copy of a table's footer.
		for at := 0; at < len(data)-93 || at < len(data) && strings.HasSuffix(name, "MANIFEST"); at += 5 {
			data[at] ^= 4
			require.True(t, damaged(check(fs)), "byte %d of %s", at, name)
			data[at] ^= 4
		}
		without := fs.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, without.Remove(name))
		require.True(t, damaged(check(without)), name)
	}
}

func countKeys(t *testing.T, db *DB) int {
	v := db.Pin()
	defer v.Close()
	all, err := read(v, Everything, 0)
	require.NoError(t, err)
	return len(all)
}

func TestCompactionSparesWhatIsReplacedMeanwhile(t *testing.T) {
	var hold atomic.Bool
	held, release := make(chan struct{}), make(chan struct{})
	db := openOn(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && hold.Swap(false) {
			close(held)
			<-release
		}
		return nil
	})), 1<<20)
	for range 2 {
		fill(t, db, 1000, 1)
		require.NoError(t, db.Flush())
	}
	hold.Store(true)
	var compactor sync.WaitGroup
	compactor.Go(func() { assert.NoError(t, db.Compact()) })
	<-held
	require.NoError(t, db.Replace([]span.Span{{Start: numbered(100), End: numbered(900)}}, db.NewBuilder(), &Batch{}))
	close(release)
	compactor.Wait()
	require.Equal(t, 200, countKeys(t, db))
	require.NoError(t, db.Close())
}

func TestTablesOutliveTheManifestThatListsThem(t *testing.T) {
	var full atomic.Bool
	inBubble(t, 1<<20, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && full.Load() {
			return syscall.ENOSPC
		}
		return nil
	}, func(t *testing.T, db *DB, fs vfs.FS) {
		fill(t, db, 1000, 1)
		require.NoError(t, db.Flush())
		full.Store(true)
		require.ErrorIs(t, db.Replace([]span.Span{Everything}, db.NewBuilder(), &Batch{}), syscall.ENOSPC)
		time.Sleep(time.Minute)
		require.Greater(t, onDisk(t, fs), int64(100_000))
		full.Store(false)
		time.Sleep(time.Minute)
		require.Less(t, onDisk(t, fs), int64(1000))
	})
}

func TestIngestedTablesAreRewrittenOnlyOnceTheyAreMany(t *testing.T) {
	inBubble(t, 256<<10, nil, func(t *testing.T, db *DB, fs vfs.FS) {
		for i := range 10 * db.manySlices() {
			var file bytes.Buffer
			w := table.NewWriter(&file, db.BlockBytes())
			w.Add(entry.Append(nil, numbered(i*7919%10_007), 1))
			_, err := w.Finish()
			require.NoError(t, errors.Join(err, db.Ingest(file.Bytes(), "")))
			synctest.Wait()
			if i < db.manySlices() {
				require.Zero(t, db.Metrics().CompactedBytes)
			}
		}
		require.Equal(t, 10*db.manySlices(), countKeys(t, db))
		require.NoError(t, db.Flush())
		synctest.Wait()
		names, err := fs.List("tree")
		require.NoError(t, err)
		require.Less(t, len(names), 3*db.manySlices())
	})
}

func TestSmallTablesAreJoinedOnceAfterIngestsHaveEnded(t *testing.T) {
	inBubble(t, 4<<20, nil, func(t *testing.T, db *DB, fs vfs.FS) {
		const tables = 300
		for i := range tables {
			ingestNoise(t, db, numbered(i*7919%tables), 32<<10)
			time.Sleep(joinAfter / 100)
		}
		ingested := db.Metrics()
		require.Zero(t, ingested.CompactedBytes)
		time.Sleep(2 * joinAfter)
		names, err := fs.List("tree")
		require.NoError(t, err)
		require.LessOrEqual(t, len(names), fewSlices+1)
		require.Less(t, db.Metrics().CompactedBytes, ingested.TableBytes)
		require.Equal(t, tables, countKeys(t, db))
	})
}

func TestTablesWithAllTheKeysThatFitAreNotJoined(t *testing.T) {
	const size = 12 << 20
	full := &file{}
	full.DataBytes, full.FilterPages = size, maxTableKeys/4096
	var all []slice
	for i := range 8 {
		all = append(all, slice{span.Key(numbered(i)), full, size})
	}
	require.True(t, smallNeighbours(all, 128<<20).Empty())
}

// A store of 1 TB, in which a tenth of the rows of 1 kB have been deleted and collected.
func TestGarbageOfALargeTree(t *testing.T) {
	large := tree{dataBytes: 1e12, entries: 1e9}
	require.InEpsilon(t, 1e11, large.garbage(&run{erasures: 1e8}), 0.01)
}
