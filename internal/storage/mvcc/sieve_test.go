package mvcc

import (
	"fmt"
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
