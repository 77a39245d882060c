package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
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
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/test/bubble"
)

func snapshotOf(t tester, e *Engine, s span.Span) []byte {
	view, err := e.Pin()
	require.NoError(t, err)
	defer view.Close()
	var out bytes.Buffer
	require.NoError(t, view.WriteSnapshot(&out, s))
	return out.Bytes()
}

// sample returns an engine with a version and a record under each of the keys a to d.
func sample(t tester, value string) *Engine {
	e := openOn(t, vfs.NewMem(), 30)
	commit(t, e, func(b *Batch) {
		for _, key := range []string{"a", "b", "c", "d"} {
			b.Put([]byte(key), 1, []byte(value))
			b.SetRecord(1, []byte(key), []byte(value), nil)
		}
		b.SetLocal(applied(value))
	})
	return e
}

func apply(e *Engine, snapshot []byte, s span.Span, locals ...Local) error {
	staged, err := e.Stage(bytes.NewReader(snapshot), s)
	if err != nil {
		return err
	}
	return staged.Apply(s, locals...)
}

func applied(value string) Local { return Local{Name: []byte("applied"), Value: []byte(value)} }

// requireNoStrayTables checks that the tables on disk are those in use.
func requireNoStrayTables(t tester, e *Engine) {
	var size int64
	for _, name := range tablesIn(t, e.opts.FS) {
		stat, err := e.opts.FS.Stat(name)
		require.NoError(t, err)
		size += stat.Size()
	}
	require.Equal(t, e.Metrics().TableBytes, size)
}

func tablesIn(t tester, fs vfs.FS) (paths []string) {
	names, err := fs.List("store")
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".table") {
			paths = append(paths, fs.PathJoin("store", name))
		}
	}
	return paths
}

func TestApplyReplacesExactlyItsSpan(t *testing.T) {
	// As files; as files because of what is there already; and as a batch.
	for _, bulkBytes := range []int{1, 50, 1000} {
		to := sample(t, "old")
		to.opts.BulkBytes = bulkBytes
		requireExactReplacement(t, sample(t, "new"), to)
		require.Equal(t, bulkBytes < 1000, to.Metrics().Ingests > 0)
	}
}

func requireExactReplacement(t *testing.T, from, to *Engine) {
	before, err := to.Get([]byte("b"), 1, nil)
	require.NoError(t, err)
	require.Equal(t, "old", string(before.Value))

	staged, err := to.Stage(bytes.NewReader(snapshotOf(t, from, between("b", "c"))), between("b", "c"))
	require.NoError(t, err)
	require.NoError(t, staged.Apply(between("b", "d"), applied("first"), applied("last")))
	require.Error(t, staged.Apply(between("b", "d")), "a second Apply would empty the span")

	got, _ := scanAll(t, to, everything, ScanOptions{At: 1})
	require.Equal(t, []version{{"a", "old", 1, 0, false}, {"b", "new", 1, 0, false}, {"d", "old", 1, 0, false}}, got)
	require.Equal(t, []record{{1, "a", "old", ""}, {1, "b", "new", ""}, {1, "d", "old", ""}}, recordsIn(t, to, 1, everything))
	after, err := to.Get([]byte("b"), 1, nil)
	require.NoError(t, err)
	require.Equal(t, "new", string(after.Value))
	require.Equal(t, "last", local(t, to))
	requireNoStrayTables(t, to)
}

func TestLargeSnapshotIsStagedInSeveralFiles(t *testing.T) {
	from, to := open(t), open(t)
	for ts := range hlc.Timestamp(3) {
		fill(t, from, 1000, 1000, ts+1)
	}
	snapshot := snapshotOf(t, from, everything)
	staged, err := to.Stage(bytes.NewReader(snapshot), everything)
	require.NoError(t, err)
	require.Greater(t, len(tablesIn(t, to.opts.FS)), 1)
	require.NoError(t, staged.Apply(everything))
	require.True(t, bytes.Equal(snapshot, snapshotOf(t, to, everything)))
}

// R3. The known bug: a read of a replica that had just been removed returned nothing.
func TestViewSurvivesRemoval(t *testing.T) {
	e := sample(t, "old")
	require.NoError(t, e.Flush())
	want := snapshotOf(t, e, everything)
	view, err := e.Pin()
	require.NoError(t, err)
	defer view.Close()

	require.NoError(t, apply(e, snapshotOf(t, sample(t, "new"), everything), everything))
	require.NoError(t, e.Remove(everything, Local{Name: []byte("applied")}))
	compact(t, e)
	var got bytes.Buffer
	require.NoError(t, view.WriteSnapshot(&got, everything))
	require.Equal(t, want, got.Bytes())
	state, err := view.Local([]byte("applied"))
	require.NoError(t, err)
	require.Equal(t, "old", string(state))
	require.Empty(t, local(t, e))
}

// R3: a view pinned in the middle of a replacement has the locals and the data of one side of it.
func TestViewOfSpanBeingReplacedIsWhole(t *testing.T) {
	e, copies := sample(t, "old"), map[string][]byte{}
	for _, value := range []string{"old", "new"} {
		copies[value] = snapshotOf(t, sample(t, value), everything)
	}
	var done atomic.Bool
	var replacer sync.WaitGroup
	defer replacer.Wait()
	replacer.Go(func() {
		defer done.Store(true)
		for i := range 200 {
			value := []string{"new", "old"}[i%2]
			assert.NoError(t, apply(e, copies[value], everything, applied(value)))
		}
	})
	for !done.Load() {
		view, err := e.Pin()
		require.NoError(t, err)
		var got bytes.Buffer
		value, err := view.Local([]byte("applied"))
		require.NoError(t, errors.Join(err, view.WriteSnapshot(&got, everything)))
		view.Close()
		require.Equal(t, copies[string(value)], got.Bytes())
	}
}

func TestSnapshotsDoNotFailEachOthersFlushes(t *testing.T) {
	e := openOn(t, vfs.NewMem(), 1)
	var appliers sync.WaitGroup
	for i := range 8 {
		s := span.Key(numbered(i))
		commit(t, e, func(b *Batch) { b.Put(s.Start, 1, nil) })
		snapshot := snapshotOf(t, e, s)
		appliers.Go(func() {
			b := e.NewBatch()
			defer b.Close()
			for ts := range hlc.Timestamp(20) {
				b.Put([]byte("a"), ts+1, nil)
				b.Put([]byte("z"), ts+1, nil)
				assert.NoError(t, errors.Join(b.Commit(), e.Flush(), apply(e, snapshot, s)))
			}
		})
	}
	appliers.Wait()
}

func TestRemoveEmptiesALargeSpan(t *testing.T) {
	e := open(t)
	fill(t, e, 2000, 1000, 1)
	require.NoError(t, e.Remove(span.Span{Start: numbered(1), End: numbered(1999)}))
	got, _ := scanAll(t, e, everything, ScanOptions{At: 1})
	require.Len(t, got, 2)
}

// Replicas that leave while a flush is under way wait for one more.
func TestRemovalsShareAFlush(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		e := openOn(t, errorfs.Wrap(vfs.NewMem(), slowTables), 0)
		fill(t, e, 100, 1, 1)
		var removers sync.WaitGroup
		removers.Go(func() { assert.NoError(t, e.Flush()) })
		synctest.Wait()
		for i := range 20 {
			removers.Go(func() { assert.NoError(t, e.Remove(span.Key(numbered(i)), Local{Name: numbered(i)})) })
		}
		removers.Wait()
		require.EqualValues(t, 2, e.Metrics().Flushes)
	})
}

var slowTables = errorfs.InjectorFunc(func(op errorfs.Op) error {
	if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".table") {
		time.Sleep(50 * time.Millisecond)
	}
	return nil
})

func TestDamagedSnapshotIsRefused(t *testing.T) {
	snapshot, e := snapshotOf(t, sample(t, "value"), everything), open(t)
	refused := func(data []byte, s span.Span) {
		_, err := e.Stage(bytes.NewReader(data), s)
		require.True(t, api.HasCode(err, api.Code_DAMAGED) || api.HasCode(err, api.Code_REFUSED), "got %v", err)
		requireNoStrayTables(t, e)
	}
	for i := range snapshot {
		refused(snapshot[:i], everything)
		flipped := bytes.Clone(snapshot)
		flipped[i] ^= 0x10
		refused(flipped, everything)
	}
	refused(snapshot, between("a", "z"))
}

func TestStagedFilesAreRemovedAtOpen(t *testing.T) {
	fs := vfs.NewCrashableMem()
	staged, err := openOn(t, fs, 1).Stage(bytes.NewReader(snapshotOf(t, sample(t, "value"), everything)), everything)
	require.NoError(t, err)
	defer staged.Discard()
	requireNoStrayTables(t, crash(t, fs, 100))
}

// FuzzStage frames arbitrary entries correctly, so that they get past the checksums.
func FuzzStage(f *testing.F) {
	f.Add(appendVersionKey(nil, []byte("a")), uint64(1), []byte{taggedFlag, 0, 0, 0, 0, 0, 0, 0, 1})
	f.Add(appendRecordKey(nil, 1, []byte("a\x00"), []byte("id")), uint64(0), []byte("value"))
	f.Add(appendLocalKey(nil, []byte("applied")), uint64(0), []byte{0})
	f.Add([]byte(snapshotHeader+"\x00\x00\x00\x01\x00\x00\x00\x00x"), uint64(0), []byte{})
	e := open(f)
	f.Fuzz(func(t *testing.T, key []byte, ts uint64, value []byte) {
		var framed bytes.Buffer
		frames, err := newFrameWriter(&framed, everything, e.opts.BulkBytes)
		require.NoError(t, err)
		require.NoError(t, frames.add(entry.Append(nil, key, ts, value)))
		require.NoError(t, frames.end())
		for _, snapshot := range [][]byte{key, framed.Bytes()} {
			if staged, err := e.Stage(bytes.NewReader(snapshot), everything); err == nil {
				require.NoError(t, staged.Apply(everything))
				exportAll(t, e, everything, ExportOptions{End: hlc.Max})
				require.Empty(t, local(t, e))
			}
		}
	})
}

func FuzzDecodeStored(f *testing.F) {
	f.Add(appendVersionKey(nil, []byte("a")), []byte{deletedFlag})
	f.Add(appendVersionKey(nil, []byte("a")), []byte{taggedFlag | originFlag, 0, 0, 0, 0, 0, 0, 0, 1, 2, 'v'})
	f.Add(appendRecordKey(nil, 1, []byte("a\x00"), []byte("id")), []byte{})
	f.Fuzz(func(t *testing.T, stored, value []byte) {
		if v := (rows.Entry{}); decodeVersion(&v, entry.Append(nil, stored, 1, value)) == nil {
			require.Equal(t, stored, appendVersionKey(nil, v.Key))
			head := []byte{value[0]}
			for _, number := range []uint64{v.Import, v.Committed} {
				if number != 0 {
					head = binary.BigEndian.AppendUint64(head, number)
				}
			}
			if value[0]&originFlag != 0 {
				_, n := binary.Uvarint(value[len(head):])
				head = append(head, value[len(head):][:n]...)
			}
			require.Equal(t, value, append(head, v.Value...))
			require.Equal(t, value[0]&deletedFlag != 0, v.Deleted)
		}
		if key, id, err := decodeRecordKey(nil, stored); err == nil {
			require.Equal(t, stored, appendRecordKey(nil, recordKind(stored), key, id))
		}
	})
}

// A replica that cannot read its range gets past that only by a copy.
func TestSnapshotReplacesWhatCannotBeRead(t *testing.T) {
	var unreadable atomic.Bool
	e, sender := openOn(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if unreadable.Load() && op.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	})), 30), sample(t, "sent")
	commit(t, e, func(b *Batch) {
		b.Put([]byte("bb"), 1, []byte("stale"))
		b.SetRecord(StrictKinds-1, []byte("bb"), nil, []byte("stale"))
	})
	require.NoError(t, e.Flush())
	want := snapshotOf(t, sender, between("b", "d"))
	unreadable.Store(true)
	require.NoError(t, apply(e, want, between("b", "d")))
	unreadable.Store(false)
	require.NotNil(t, e.Damage())
	require.Equal(t, want, snapshotOf(t, e, between("b", "d")))
}
