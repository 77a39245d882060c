package mvcc

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

var sieved = span.Prefix([]byte("k"))

// sieveAt compacts the whole engine under a horizon. Import 7 has committed at 5.
func sieveAt(t *testing.T, e *Engine, oldest uint64) {
	e.CollectInCompactions(func(LocalsFunc) []Horizon {
		return []Horizon{{sieved, oldest, func(id uint64) uint64 { return map[uint64]uint64{7: 5}[id] }}}
	})
	b := e.NewBatch()
	for range 2 { // A lone run would be moved as it is.
		b.Put([]byte("z"), 1, nil)
		require.NoError(t, b.Commit())
		require.NoError(t, e.Flush())
	}
	require.NoError(t, e.db.Compact())
}

func storedTimes(t *testing.T, e *Engine, key string) (times []uint64) {
	c := e.spanCursor(span.Key([]byte(key)))
	for c.first(); c.valid; c.next() {
		times = append(times, c.Timestamp)
	}
	require.NoError(t, c.close())
	return times
}

func TestCompactionsDropOnlyWhatNoReadSees(t *testing.T) {
	t.Parallel()
	e := withHistories(t)
	b := e.NewBatch()
	for _, key := range []string{"a", "kx"} {
		for _, ts := range []uint64{1, 10, 30} {
			b.Put([]byte(key), ts, nil)
		}
	}
	b.Put([]byte("ky"), 1, nil)
	require.NoError(t, b.Commit())
	block := rows.Append(rows.Append(nil, rows.Entry{Key: []byte("kx")}), rows.Entry{Key: []byte("ky")})
	require.NoError(t, e.Ingest(block, 4, 7))
	require.NoError(t, e.Ingest(block, 6, 8))
	sieveAt(t, e, 20)
	require.Len(t, storedTimes(t, e, "k3"), 21)
	require.Equal(t, []uint64{30, 10, 1}, storedTimes(t, e, "a"), "it has no horizon")
	require.Equal(t, []uint64{30, 10, 6}, storedTimes(t, e, "kx"), "the hidden row is its import's")
	require.Equal(t, []uint64{6, 4, 1}, storedTimes(t, e, "ky"), "a newer run might make the committed row dormant")
}

// The holder plans each step by its own versions, of which a follower may have more.
func TestAStepThatWasPlannedOnASievedReplicaRevivesNothingOnAnother(t *testing.T) {
	t.Parallel()
	const deleted = 36 // k0's
	holder, follower := withHistories(t), withHistories(t)
	sieveAt(t, holder, deleted)
	step, err := holder.PlanCollection(span.Span{Start: []byte("k0"), End: sieved.End}, CollectOptions{Threshold: deleted, MaxBytes: 1, MaxScanned: 1})
	require.NoError(t, err)
	require.EqualValues(t, deleted, step.DownTo)
	require.NoError(t, follower.CollectAndSettle(step, deleted, nil, nil))
	require.Equal(t, []uint64{40, 39, 38, 37}, storedTimes(t, follower, "k0"))
}

func TestALargeSpanIsWorthCollectingOnlyForMuchGarbage(t *testing.T) {
	t.Parallel()
	e, err := Open(Options{FS: vfs.NewMem(), Dir: "engine", CacheBytes: 1 << 20, MemTableBytes: 64 << 10})
	require.NoError(t, err)
	defer e.Close()
	write := func(every int, ts uint64) {
		b := e.NewBatch()
		for i := 0; i < 30_000; i += every {
			if key := fmt.Append(nil, "k", i); ts == 1 {
				b.Put(key, ts, fmt.Append(nil, i*i*i))
			} else {
				b.Delete(key, ts)
			}
		}
		require.NoError(t, b.Commit())
		require.NoError(t, e.Flush())
	}
	write(1, 1)
	write(50, 2)
	write(2, 3)
	for threshold, want := range map[uint64]bool{1: false, 2: false, 3: true} {
		worth, err := e.WorthCollecting(sieved, threshold)
		require.NoError(t, err)
		require.Equal(t, want, worth, threshold)
	}
}

// A compaction of the lower runs still finds a version that an upper one has erased. What lies beneath that may be live.
func TestAnErasedVersionMakesNothingGarbage(t *testing.T) {
	t.Parallel()
	const importID, oldest, committed = 7, 30, 40
	key, filler := []byte("k"), span.Prefix([]byte("z"))
	outcomes := func(uint64) uint64 { return committed }
	for name, c := range map[string]struct {
		store func(*Engine, *Batch) error
		erase func(*Engine) error
	}{
		"a deletion that was collected above an open import's row": {
			func(e *Engine, b *Batch) error {
				b.Delete(key, 20)
				return e.Ingest(rows.Append(nil, rows.Entry{Key: key, Value: []byte("live")}), 10, importID)
			},
			func(e *Engine) error { return e.Collect(sieved, oldest, nil) },
		},
		"a version that a standby took back": {
			func(_ *Engine, b *Batch) error {
				b.Put(key, 10, []byte("live"))
				b.Put(key, 20, []byte("taken back"))
				return nil
			},
			func(e *Engine) error {
				return e.Rewind(sieved, rows.Append(nil, rows.Entry{Key: key, Timestamp: 20}))
			},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, err := Open(Options{FS: vfs.NewMem(), Dir: "engine", CacheBytes: 1 << 20, MemTableBytes: 1 << 20, BulkBytes: 1 << 10})
			require.NoError(t, err)
			defer e.Close()
			b, random := e.NewBatch(), rand.NewChaCha8([32]byte{})
			require.NoError(t, c.store(e, b))
			for i := range 200 {
				value := make([]byte, 1<<10)
				_, _ = random.Read(value)
				b.Put(fmt.Append(nil, "z", i), 1, value)
			}
			require.NoError(t, b.Commit())
			require.NoError(t, e.db.Compact())
			require.NoError(t, c.erase(e))
			require.NoError(t, e.Flush())

			var sieves atomic.Int32
			e.CollectInCompactions(func(LocalsFunc) []Horizon {
				sieves.Add(1)
				return []Horizon{{sieved, oldest, outcomes}}
			})
			// That leaves the lowest table nearly empty, so it is written again where it is.
			require.NoError(t, e.Remove(filler))
			require.NoError(t, e.Settle())
			require.Positive(t, sieves.Load())
			row, err := e.Get(key, latest, outcomes)
			require.NoError(t, err)
			require.Equal(t, "live", string(row.Value))
		})
	}
}

// An import that sends a block again may find a key deleted meanwhile, and so store a live row in place of a dormant one.
func TestADroppedRowUncoversNoEarlierFormOfItself(t *testing.T) {
	t.Parallel()
	e, key := open(t), []byte("k")
	outcomes := func(uint64) uint64 { return 5 }
	require.NoError(t, e.Ingest(rows.Append(nil, rows.Entry{Key: key}.WithDormant(true)), 4, 7))
	require.NoError(t, e.db.Compact())
	require.NoError(t, e.Ingest(rows.Append(nil, rows.Entry{Key: key}), 4, 7))
	require.NoError(t, e.Flush())
	commit(t, e, func(b *Batch) { b.Put(key, 10, nil) })
	require.NoError(t, e.Flush())

	e.CollectInCompactions(func(LocalsFunc) []Horizon { return []Horizon{{sieved, 20, outcomes}} })
	require.NoError(t, e.db.CompactRuns(func(runs int) (first, target int) { return 0, runs - 2 }))
	require.NoError(t, e.Collect(sieved, 20, outcomes))
	require.Equal(t, []uint64{10}, storedTimes(t, e, "k"), "a collection leaves a dormant row, which no other replica has")
}
