package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/base/statefile"
	"github.com/tallowmere/waybill/test/bubble"
)

// crash opens what a power loss would leave, given the share of unsynced data that survives.
func crash(t tester, fs *vfs.MemFS, percent int) *Engine {
	return openOn(t, fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(1, 2))}), 0)
}

func local(t tester, e *Engine) string {
	value, err := e.Local([]byte("applied"))
	require.NoError(t, err)
	return string(value)
}

// lockedLinks keeps Link apart from CrashClone. MemFS.Link takes a read lock twice, and deadlocks if
// a clone starts in between.
type lockedLinks struct {
	vfs.FS
	mu *sync.Mutex
}

func (l lockedLinks) Link(oldname, newname string) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.FS.Link(oldname, newname)
}

// R2: wherever the power fails, the data is exactly that of the stored applied index, and no replacement
// or flush that returned is lost. The batches write far from the files' keys, so only the
// applied index orders them.
func TestCrashAtEveryWriteLeavesTheStateOfTheAppliedIndex(t *testing.T) {
	crashAtEveryWrite(t, 1)
}

// Only a replaced range must be durable at once if it is written as a batch.
func TestCrashAtEveryWriteOfASmallRange(t *testing.T) { crashAtEveryWrite(t, 0, 2, 4) }

// crashAtEveryWrite takes all the steps, or only those that are named.
func crashAtEveryWrite(t *testing.T, bulkBytes int, only ...int) {
	incoming := snapshotOf(t, sample(t, "sent"), between("b", "d"))
	steps := []func(e *Engine, index Local) error{
		func(e *Engine, index Local) error { return e.Ingest(blockOf("a", "b", "c"), 1, 9, index) },
		func(e *Engine, index Local) error { return e.ClearImport(between("a", "c"), 9, nil, index) },
		func(e *Engine, index Local) error {
			return apply(e, incoming, between("b", "d"), index)
		},
		func(e *Engine, index Local) error { return e.Collect(between("x", "y"), 100, nil, index) },
		func(e *Engine, index Local) error { return e.Remove(between("a", "c"), index) },
	}
	type cut struct {
		fs      *vfs.MemFS
		durable string
	}
	var (
		mu      sync.Mutex
		cuts    []cut
		durable string
	)
	fs := vfs.NewCrashableMem()
	cutPower := func() {
		mu.Lock()
		defer mu.Unlock()
		cuts = append(cuts, cut{fs.CrashClone(vfs.CrashCloneCfg{}), durable})
	}
	e := openOn(t, errorfs.Wrap(lockedLinks{fs, &mu}, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			cutPower()
		}
		return nil
	})), bulkBytes)

	states := map[string][]byte{"": snapshotOf(t, e, everything)}
	for i, step := range steps {
		if only != nil && !slices.Contains(only, i) {
			continue
		}
		batch, file := fmt.Sprint(i, " a batch"), fmt.Sprint(i, " a file")
		commit(t, e, func(b *Batch) {
			b.Put([]byte("x"), hlc.Timestamp(i+1), nil)
			b.SetRecord(1, []byte("x"), []byte(batch), nil)
			b.SetLocal(applied(batch))
		})
		states[batch] = snapshotOf(t, e, everything)
		require.NoError(t, step(e, applied(file)))
		states[file] = snapshotOf(t, e, everything)
		if replaces := i == 2 || i == 4; !replaces {
			cutPower()
			require.NoError(t, e.Flush())
		}
		mu.Lock()
		durable = file
		mu.Unlock()
		cutPower()
	}
	mu.Lock()
	taken := cuts
	mu.Unlock()
	for _, c := range taken {
		after := openOn(t, c.fs, bulkBytes)
		index := local(t, after)
		require.GreaterOrEqual(t, index, c.durable)
		require.Equal(t, states[index], snapshotOf(t, after, everything), "at %q", index)
	}
}

// R2: a table's rows may be ahead of the applied index, but never behind it, and storing them again changes nothing.
func TestTableIsNeverBehindItsIndex(t *testing.T) {
	fs, block := vfs.NewCrashableMem(), blockOf("a", "b", "c")
	e, plain := openOn(t, fs, 0), openOn(t, vfs.NewMem(), 0)
	table, err := e.Table(block, 2, 9)
	require.NoError(t, err)
	require.NoError(t, plain.Ingest(block, 2, 9))
	want := snapshotOf(t, plain, everything)

	commit(t, e, func(b *Batch) { b.SetLocal(applied("earlier")) })
	require.NoError(t, e.IngestTable(table, "", between("a", "d"), applied("ingested")))
	require.Equal(t, "ingested", local(t, e))
	require.Zero(t, e.Metrics().Flushes)
	after := crash(t, fs, 0)
	require.Empty(t, local(t, after))
	require.NoError(t, e.Flush())
	require.Equal(t, want, snapshotOf(t, crash(t, fs, 0), everything))
	require.NoError(t, after.IngestTable(table, "", between("a", "d")))
	require.Equal(t, want, snapshotOf(t, after, everything))
	require.NoError(t, after.IngestTable(table, "gone", between("a", "d"), applied("ingested")))
	require.Equal(t, want, snapshotOf(t, after, everything))
}

// R2: a split's batch does not write the locals of the snapshot that follows it.
func TestRemoveFollowsAllEarlierWrites(t *testing.T) {
	fs := vfs.NewCrashableMem()
	e := openOn(t, fs, 0)
	commit(t, e, func(b *Batch) { b.SetLocal(applied("earlier")) })
	require.Empty(t, local(t, crash(t, fs, 0)))
	require.NoError(t, e.Remove(between("a", "b")))
	require.Equal(t, "earlier", local(t, crash(t, fs, 0)))
}

// R2: a flush that follows an ingest makes it durable, and the unflushed rows that it overlaps.
func TestIngestOverUnflushedRowsIsDurable(t *testing.T) {
	fs := vfs.NewCrashableMem()
	e := openOn(t, errorfs.Wrap(fs, slowTables), 1)
	commit(t, e, func(b *Batch) { b.Put([]byte("b"), 1, nil) })
	require.NoError(t, e.Ingest(blockOf("a", "c"), 2, 9, applied("ingested")))
	require.NoError(t, e.Flush())
	after := crash(t, fs, 0)
	require.Equal(t, "ingested", local(t, after))
	got, _ := exportAll(t, after, everything, ExportOptions{End: 2, Outcomes: func(uint64) hlc.Timestamp { return 2 }})
	require.Len(t, got, 3)
}

func TestFlushReportsFullDisk(t *testing.T) {
	var full atomic.Bool
	e := openOn(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".table") {
			return syscall.ENOSPC
		}
		return nil
	})), 0)
	commit(t, e, func(b *Batch) { b.SetLocal(applied("1")) })
	full.Store(true)
	require.True(t, api.HasCode(e.Flush(), api.Code_DISK_FULL))
	full.Store(false)
	for e.Flush() != nil {
		time.Sleep(time.Millisecond)
	}
	require.Equal(t, "1", local(t, e))
}

// damage flips a byte a third of the way into the largest table file.
func damage(t *testing.T, fs *vfs.MemFS) {
	names, err := fs.List("store")
	require.NoError(t, err)
	var largest []byte
	for _, name := range names {
		if strings.HasSuffix(name, ".table") {
			data, err := fs.UnsafeGetFileDataBuffer(fs.PathJoin("store", name))
			require.NoError(t, err)
			if len(data) > len(largest) {
				largest = data
			}
		}
	}
	largest[len(largest)/3] ^= 0xff
}

func TestCorruptDiskGivesErrorsNotMissingRows(t *testing.T) {
	const n = 500
	fs := vfs.NewCrashableMem()
	e := openOn(t, fs, 0)
	fill(t, e, n, 100, 1)
	require.NoError(t, e.Flush())
	fs = fs.CrashClone(vfs.CrashCloneCfg{})
	damage(t, fs)
	e = openOn(t, fs, 0)

	second := func(_ any, err error) error { return err }
	var keys []string
	var getErr error
	for i := range n {
		keys = append(keys, string(numbered(i)))
		v, err := e.Get(numbered(i), 1, nil)
		require.True(t, err != nil || !v.Deleted)
		getErr = errors.Join(getErr, err)
	}
	view, err := e.Pin()
	require.NoError(t, err)
	defer view.Close()
	for name, err := range map[string]error{
		"get":      getErr,
		"scan":     second(e.Scan(everything, ScanOptions{At: 1})),
		"reverse":  second(e.Scan(everything, ScanOptions{At: 1, Reverse: true})),
		"export":   second(e.Export(everything, ExportOptions{End: 1})),
		"changed":  second(e.Changed(everything, 1, 2, nil)),
		"existing": second(e.Existing(blockOf(keys...), nil)),
		"plan":     second(e.PlanCollection(everything, CollectOptions{Threshold: 1, MaxBytes: 1 << 30, MaxScanned: 2 * n})),
		"split":    second(e.SplitKey(everything)),
		"clear":    e.ClearImport(everything, 9, nil),
		"collect":  e.Collect(everything, 1, nil),
		"snapshot": view.WriteSnapshot(&bytes.Buffer{}, everything),
	} {
		assert.True(t, api.HasCode(err, api.Code_DAMAGED), "%s gave %v", name, err)
	}
}

func TestUnknownFormatIsRefused(t *testing.T) {
	o := Options{FS: vfs.NewMem(), Dir: "store"}
	require.NoError(t, o.FS.MkdirAll(o.Dir, 0o755))
	require.NoError(t, statefile.Write(o.FS, "store/MANIFEST", 99, nil))
	_, err := Open(o)
	require.ErrorContains(t, err, "version 99")
	require.False(t, api.HasCode(err, api.Code_DAMAGED), "a node discards a damaged store")
}

func TestBadWritesChangeNothing(t *testing.T) {
	e := open(t)
	require.True(t, api.HasCode(e.Ingest(blockOf("b", "a"), 1, 9), api.Code_INVALID))
	require.True(t, api.HasCode(e.Ingest(blockOf("a", "a"), 1, 9), api.Code_INVALID))
	require.True(t, api.HasCode(e.Ingest(blockOf("a", "b")[:20], 1, 9), api.Code_DAMAGED))
	require.True(t, api.HasCode(e.ClearImport(everything, 0, nil), api.Code_INVALID))
	b := e.NewBatch()
	defer b.Close()
	b.Put([]byte("a"), 1, nil)
	b.Put([]byte("b"), 0, nil)
	require.Error(t, b.Commit())
	require.True(t, b.Empty())
	got, _ := exportAll(t, e, everything, ExportOptions{End: hlc.Max})
	require.Empty(t, got)
}

func TestLocalsAreListedByPrefix(t *testing.T) {
	e := open(t)
	commit(t, e, func(b *Batch) {
		for _, name := range []string{"a", "b", "b\x00", "b\xff", "c", "\xff\xff"} {
			b.SetLocal(Local{Name: []byte(name), Value: []byte{}})
		}
		b.SetLocal(Local{Name: []byte("c")})
		b.SetRecord(0, []byte("a"), nil, nil)
	})
	for prefix, want := range map[string][]string{
		"": {"a", "b", "b\x00", "b\xff", "\xff\xff"}, "b": {"b", "b\x00", "b\xff"}, "c": nil, "\xff": {"\xff\xff"},
	} {
		var got []string
		require.NoError(t, e.Locals([]byte(prefix), func(name, _ []byte) error {
			got = append(got, string(name))
			return nil
		}))
		require.Equal(t, want, got)
	}
}

func TestSlowReaderCannotCacheAnOverwrittenVersion(t *testing.T) {
	e, key := open(t), []byte("a")
	_, ticket, _ := e.newest.get(key, nil)
	commit(t, e, func(b *Batch) { b.Put(key, 2, nil) })
	e.newest.fill(rows.Entry{Key: key, Timestamp: 1}, ticket)
	v, err := e.Get(key, hlc.Max, nil)
	require.NoError(t, err)
	require.EqualValues(t, 2, v.Timestamp)
}

func TestGetSeesEveryCommitThatReturned(t *testing.T) {
	e, key := open(t), []byte("hot")
	var committed atomic.Uint64
	var readers sync.WaitGroup
	const last = 2000
	for range 3 {
		readers.Go(func() {
			for ts := uint64(0); ts < last; {
				ts = committed.Load()
				v, err := e.Get(key, hlc.Max, nil)
				if !assert.NoError(t, err) || !assert.GreaterOrEqual(t, v.Timestamp, ts) {
					return
				}
			}
		})
	}
	b := e.NewBatch()
	defer b.Close()
	for ts := uint64(1); ts <= last; ts++ {
		if ts%3 == 0 {
			b.Delete(key, ts)
		} else {
			b.Put(key, ts, nil)
		}
		assert.NoError(t, b.Commit())
		committed.Store(ts)
	}
	readers.Wait()
}

func TestCacheStaysRightWhenItOverflows(t *testing.T) {
	const n = 3000
	e := open(t)
	for ts := hlc.Timestamp(1); ts <= 3; ts++ {
		fill(t, e, n, 100, ts)
		for range n {
			v, err := e.Get(numbered(rand.N(n)), hlc.Max, nil)
			require.NoError(t, err)
			require.Equal(t, ts, v.Timestamp)
		}
	}
}

func TestBatchLargerThanMemTableUpdatesCache(t *testing.T) {
	e, key := open(t), []byte("a")
	b := e.NewBatch()
	defer b.Close()
	for ts := hlc.Timestamp(1); ts <= 3; ts++ {
		b.Put(key, ts, nil)
		b.Put(span.Next(key), ts, make([]byte, 2<<20))
		require.NoError(t, b.Commit())
		v, err := e.Get(key, hlc.Max, nil)
		require.NoError(t, err)
		require.Equal(t, ts, v.Timestamp)
	}
}

func TestRunsOnSimulatedTime(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		e := sample(t, "value")
		require.NoError(t, e.Ingest(blockOf("a", "b", "c"), 2, 9, applied("ingested")))
		require.NoError(t, e.Remove(between("a", "c")))
		time.Sleep(time.Hour)
		require.Equal(t, "ingested", local(t, e))
	})
}
