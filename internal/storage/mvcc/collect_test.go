package mvcc

import (
	"bytes"
	"flag"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

var heavy = flag.Bool("heavy", false, "collect more than one batch can hold, which takes gigabytes")

// collectInSteps does what a range's holder and replica do together.
func collectInSteps(t tester, e *Engine, s span.Span, o CollectOptions, after func(Collection)) {
	for !s.Empty() {
		step, err := e.PlanCollection(s, o)
		require.NoError(t, err)
		require.NoError(t, e.CollectAndSettle(step, o.Threshold, o.Outcomes, nil))
		if s.Start, o.Below = step.End, 0; step.Below != 0 {
			s.Start, o.Below = step.Start, step.DownTo
		}
		after(step)
	}
}

func writeHistory(t tester, e *Engine, key []byte, versions hlc.Timestamp, value []byte) {
	b := e.NewBatch()
	for ts := hlc.Timestamp(1); ts <= versions; ts++ {
		b.Put(key, ts, value)
		if ts%1000 == 0 || ts == versions {
			require.NoError(t, b.Commit())
		}
	}
}

func storedVersions(t tester, e *Engine) (n int) {
	c := e.spanCursor(everything)
	for c.first(); c.valid; c.next() {
		n++
	}
	require.NoError(t, c.close())
	return n
}

func TestCollectionAdvancesByAboutThePage(t *testing.T) {
	for name, o := range map[string]CollectOptions{
		"entries": {Threshold: 1, MaxScanned: 11, MaxBytes: 1 << 20},
		"bytes":   {Threshold: 1, MaxScanned: 1000, MaxBytes: 10 * 1000},
	} {
		e := open(t)
		fill(t, e, 25, 1000, 1)
		var ends []string
		collectInSteps(t, e, everything, o, func(step Collection) { ends = append(ends, string(step.End)) })
		require.Equal(t, []string{"key00000009", "key00000018", string(everything.End)}, ends, name)
	}
}

func TestLongHistoryIsCollectedInSmallSteps(t *testing.T) {
	const versions, maxScanned = 5000, 100
	e, key := open(t), []byte("hot")
	writeHistory(t, e, key, versions, []byte("v"))
	commit(t, e, func(b *Batch) { b.Delete(key, versions+1) })
	left := versions + 1
	collectInSteps(t, e, everything, CollectOptions{Threshold: versions + 1, MaxScanned: maxScanned, MaxBytes: 1 << 20}, func(Collection) {
		before := left
		left = storedVersions(t, e)
		require.LessOrEqual(t, before-left, maxScanned+1)
		history, _, err := e.History(key, versions+1, latest, 0, 0, nil)
		require.NoError(t, err)
		require.True(t, len(history) == 1 && history[0].Deleted || left == 0, "what is left has gaps, and must not show")
	})
	require.Zero(t, left)
}

// The threshold may rise between two steps, and the later one still names a place beneath the old threshold.
func TestCollectionThatResumesTooLowBringsNothingBack(t *testing.T) {
	e, key := open(t), []byte("hot")
	writeHistory(t, e, key, 100, []byte("v"))
	commit(t, e, func(b *Batch) { b.Delete(key, 101) })
	collectInSteps(t, e, span.Key(key), CollectOptions{Threshold: 101, Below: 30, MaxScanned: 10, MaxBytes: 1 << 20}, func(Collection) {
		v, err := e.Get(key, latest, nil)
		require.NoError(t, err)
		require.True(t, v.Deleted)
	})
	require.Zero(t, storedVersions(t, e))
}

// R2: a log may hold a step of any size, which a holder of protocol version 3 has planned.
func TestCrashWithinACollectionChangesNoReadAndIsMadeGood(t *testing.T) {
	const versions, threshold, importID = 3000, 4000, 9
	var mu sync.Mutex
	var cuts []*vfs.MemFS
	fs := vfs.NewCrashableMem()
	e := openOn(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			mu.Lock()
			defer mu.Unlock()
			cuts = append(cuts, fs.CrashClone(vfs.CrashCloneCfg{}))
		}
		return nil
	})), 0)
	deleted, live := bytes.Repeat([]byte("d"), 1000), bytes.Repeat([]byte("l"), 1000)
	writeHistory(t, e, deleted, versions, []byte("must not come back"))
	commit(t, e, func(b *Batch) { b.Delete(deleted, versions+1) })
	writeHistory(t, e, live, versions, []byte("v"))
	var block []byte
	for i := range 300 {
		block = rows.Append(block, rows.Entry{Key: numbered(i), Value: make([]byte, 10_000), Deleted: i%10 == 0})
	}
	require.NoError(t, e.Ingest(block, versions+2, importID))
	compact(t, e)
	outcomes := func(uint64) hlc.Timestamp { return versions + 3 }
	read := func(e *Engine) []version {
		all, _ := scanAll(t, e, everything, ScanOptions{At: threshold, Outcomes: outcomes})
		return all
	}
	collect := func(e *Engine) []byte {
		require.NoError(t, e.CollectAndSettle(Collection{Span: everything}, threshold, outcomes, outcomes, Local{[]byte("applied"), []byte("1")}))
		require.NoError(t, e.Flush())
		return snapshotOf(t, e, everything)
	}
	before, stored := read(e), storedVersions(t, e)
	mu.Lock()
	cuts = nil
	mu.Unlock()
	want := collect(e)

	mu.Lock()
	taken := cuts
	mu.Unlock()
	within := 0
	for _, cut := range taken {
		crashed := openOn(t, cut, 0)
		require.Equal(t, before, read(crashed))
		if local(t, crashed) == "" {
			if storedVersions(t, crashed) < stored {
				within++
			}
			collect(crashed)
		}
		require.True(t, bytes.Equal(want, snapshotOf(t, crashed, everything)), "the replicas would differ")
	}
	require.Positive(t, within, "the collection was one batch, which a longer history would not fit")
}

func openOnDisk(t *testing.T) *Engine {
	if !*heavy {
		t.Skip("needs -heavy")
	}
	e, err := Open(Options{FS: vfs.Default, Dir: t.TempDir(), CacheBytes: 8 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, e.Close()) })
	return e
}

// That is 1,600 writes a second for a quarter of the default history, which is what one collection takes.
func TestHeavyCollectionOfAKey(t *testing.T) {
	const versions = 36_000_000
	for _, how := range []string{"at once", "in steps"} {
		t.Run(how, func(t *testing.T) {
			e := openOnDisk(t)
			writeHistory(t, e, []byte("\x04counter/shipments/created/2027"), versions, []byte("1"))
			began, longest := time.Now(), time.Duration(0)
			if last := began; how == "at once" {
				require.NoError(t, e.Collect(everything, versions, nil))
			} else {
				collectInSteps(t, e, everything, CollectOptions{Threshold: versions, MaxScanned: 50_000, MaxBytes: 16 << 20}, func(Collection) {
					longest, last = max(longest, time.Since(last)), time.Now()
				})
			}
			t.Logf("it took %v, and the longest step %v", time.Since(began), longest)
			require.Equal(t, 1, storedVersions(t, e))
		})
	}
}

// Rows that compress well fit into one range, and settling them writes them all again (I6).
func TestHeavySettling(t *testing.T) {
	const importID, position, committed, count = 7, 10, 20, 45_000
	e, value := openOnDisk(t), bytes.Repeat([]byte(`{"state":"packed","port":"Oslo"},`), 1100)
	for first := 0; first < count; first += 100 {
		var block []byte
		for i := range 100 {
			block = rows.Append(block, rows.Entry{Key: numbered(first + i), Value: value})
		}
		require.NoError(t, e.Ingest(block, position, importID))
	}
	outcomes := func(uint64) hlc.Timestamp { return committed }
	require.NoError(t, e.CollectAndSettle(Collection{Span: everything}, committed, outcomes, outcomes))
	v, err := e.Get(numbered(count-1), latest, nil)
	require.NoError(t, err)
	require.Equal(t, value, v.Value)
}
