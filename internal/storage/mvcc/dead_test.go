package mvcc

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/span"
)

// head returns the first row within a page of so many moves, or nil.
func head(t *testing.T, e *Engine, o ScanOptions) []byte {
	o.Limit = 1
	page, err := e.Scan(everything, o)
	require.NoError(t, err)
	if len(page.Rows) == 0 {
		return nil
	}
	return page.Rows[0].Key
}

func TestFirstScanBehindDeletedRowsIsShort(t *testing.T) {
	const n = 30_000
	e := open(t)
	fill(t, e, n, 1, 1)
	commit(t, e, func(b *Batch) {
		for i := range n {
			if i != n/2 {
				b.Delete(numbered(i), 2)
			}
		}
	})
	e.deletions.done.Wait()
	for _, reverse := range []bool{false, true} {
		require.Equal(t, numbered(n/2), head(t, e, ScanOptions{At: 2, Reverse: reverse, MaxScanned: 10}))
	}
	require.Equal(t, numbered(0), head(t, e, ScanOptions{At: 1, MaxScanned: 10}))
}

func TestFirstScanAfterARestartOrASnapshotIsShort(t *testing.T) {
	const n = 30_000
	options := Options{FS: vfs.NewMem(), Dir: "store", CacheBytes: 1 << 20, MemTableBytes: 256 << 10}
	e, err := Open(options)
	require.NoError(t, err)
	fill(t, e, n+1, 1, 1)
	commit(t, e, func(b *Batch) {
		for i := range n {
			b.Delete(numbered(i), 2)
		}
	})
	e.deletions.done.Wait()
	require.NoError(t, e.Close())
	e, err = Open(options)
	require.NoError(t, err)
	defer func() { require.NoError(t, e.Close()) }()

	var snapshot bytes.Buffer
	view, err := e.Pin()
	require.NoError(t, errors.Join(err, view.WriteSnapshot(&snapshot, everything)))
	view.Close()
	other := open(t)
	staged, err := other.Stage(&snapshot, everything)
	require.NoError(t, err)
	require.NoError(t, staged.Apply(everything))
	for _, e := range []*Engine{e, other} {
		e.deletions.done.Wait()
		require.Equal(t, numbered(n), head(t, e, ScanOptions{At: 2, MaxScanned: 10}))
	}
}

// The reads are some way in the past, as those of a transaction are.
func TestHeadOfAQueueStaysNear(t *testing.T) {
	const n, lag = 20_000, 10
	e := open(t)
	for i := range n {
		commit(t, e, func(b *Batch) {
			b.Put(numbered(i+1), hlc.Timestamp(i+1), nil)
			b.Delete(numbered(i), hlc.Timestamp(i+1))
		})
		if i > lag {
			require.Equal(t, numbered(i-lag), head(t, e, ScanOptions{At: hlc.Timestamp(i - lag), MaxScanned: 2 * searchAfter}))
		}
	}
	e.deletions.done.Wait()
	require.Less(t, len(e.dead.spans), 40)
}

// Stretches of keys are deleted, written again, imported, collected and replaced, and no remembered span hides a row.
func TestScansAcrossDeletedRowsMatchModel(t *testing.T) {
	t.Parallel()
	const keys = 1500
	seed := rand.Uint64()
	t.Log("seed", seed)
	random, e, m := rand.New(rand.NewPCG(seed, 0)), open(t), newModel()
	stretch := func(longest int) (from, to int, s span.Span) {
		from = random.IntN(keys)
		to = min(from+1+random.IntN(longest), keys)
		return from, to, span.Span{Start: numbered(from), End: numbered(to)}
	}
	for now := hlc.Timestamp(1); now < 300; now += 2 {
		switch draw := random.IntN(20); {
		case draw < 14:
			deleted, longest := draw < 8, 2
			if deleted || draw == 8 {
				longest = 700
			}
			from, to, _ := stretch(longest)
			commit(t, e, func(b *Batch) {
				for i := from; i < to; i++ {
					m.add(version{Key: string(numbered(i)), Timestamp: now, Deleted: deleted})
					if deleted {
						b.Delete(numbered(i), now)
					} else {
						b.Put(numbered(i), now, nil)
					}
				}
			})
		case draw < 16:
			key := string(numbered(random.IntN(keys)))
			table, err := e.Table(blockOf(key), now, now)
			require.NoError(t, err)
			require.NoError(t, e.IngestTable(table, "", span.Key([]byte(key))))
			m.add(version{Key: key, Value: "imported " + key, Timestamp: now, Import: now})
			m.committed[now] = now + 1
		case draw < 19:
			_, _, s := stretch(keys)
			require.NoError(t, e.Collect(s, now-min(now, 20), m.outcome))
			m.collect(s, now-min(now, 20))
		default:
			// While the rows are away, a scan may find all of them dead.
			saved := snapshotOf(t, e, everything)
			require.NoError(t, e.Remove(everything))
			require.Nil(t, head(t, e, ScanOptions{At: now}))
			require.NoError(t, apply(e, saved, everything))
		}
		for range 2 {
			_, _, s := stretch(keys)
			o := ScanOptions{At: now + 1 - random.Uint64N(min(now, 20)), Reverse: random.IntN(2) == 0, MaxScanned: random.IntN(3) * 300, Outcomes: m.outcome}
			got, _ := scanAll(t, e, s, o)
			if o.Reverse {
				slices.Reverse(got)
			}
			require.True(t, slices.Equal(m.scan(s, o.At), got), "%v at %d with %+v", s, now, o)
			changed, err := e.Changed(s, o.At, now+1, m.outcome)
			require.NoError(t, err)
			require.Equal(t, m.changed(s, o.At, now+1), changed)
		}
	}
}

// A search for dead keys that began before a write must not hide it.
func TestScanSeesEveryWriteAmongDeletedRowsThatReturned(t *testing.T) {
	const n = 2000
	e := open(t)
	commit(t, e, func(b *Batch) {
		for i := range n {
			b.Delete(numbered(i), 1)
		}
	})
	var done atomic.Bool
	var searchers sync.WaitGroup
	for _, reverse := range []bool{false, true} {
		searchers.Go(func() {
			for !done.Load() {
				_, err := e.Scan(everything, ScanOptions{At: hlc.Max, Reverse: reverse})
				assert.NoError(t, err)
			}
		})
	}
	defer searchers.Wait()
	defer done.Store(true)
	for ts := hlc.Timestamp(2); ts < 600; ts += 2 {
		key := numbered(rand.N(n))
		e.dead.forget(everything)
		require.Nil(t, head(t, e, ScanOptions{At: ts, MaxScanned: rand.N(n)}))
		commit(t, e, func(b *Batch) { b.Put(key, ts, nil) })
		for range 2 {
			require.Equal(t, key, head(t, e, ScanOptions{At: ts}))
		}
		commit(t, e, func(b *Batch) { b.Delete(key, ts+1) })
	}
}
