package mvcc

import (
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

// fillWithNoise writes every step'th of so many rows, and flushes them.
func fillWithNoise(t *testing.T, e *Engine, rows, step int, ts uint64) {
	random, value, b := rand.NewChaCha8([32]byte{}), make([]byte, 256), e.NewBatch()
	for i := 0; i < rows; i += step {
		_, _ = random.Read(value)
		b.Put(briefKey(i), ts, value)
		if i%100 == 0 {
			require.NoError(t, b.Commit())
		}
	}
	require.NoError(t, b.Commit())
	require.NoError(t, e.Flush())
	require.NoError(t, e.Settle())
}

func TestTheCacheIsDividedAgainAsTheStoreGrows(t *testing.T) {
	const cache = 128 << 10
	e, err := Open(Options{FS: vfs.NewMem(), Dir: "store", CacheBytes: cache, MemTableBytes: 1 << 20})
	require.NoError(t, err)
	defer e.Close()
	require.Len(t, e.newest.used(), cache/2)
	fillWithNoise(t, e, 32_000, 1, 1)
	require.Eventually(t, func() bool { return len(e.newest.used()) <= cache/6 }, time.Minute, time.Millisecond)
}

func TestAWarmedStoreReadsOnlyBlocks(t *testing.T) {
	const rows, gets = 20_000, 200
	var reads atomic.Int64
	o := Options{Dir: "store", MemTableBytes: 256 << 10, CacheBytes: 4 << 20, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			reads.Add(1)
		}
		return nil
	}))}
	e, err := Open(o)
	require.NoError(t, err)
	fillWithNoise(t, e, rows, 1, 1)
	require.NoError(t, e.Close())

	e, err = Open(o)
	require.NoError(t, err)
	defer e.Close()
	// How the first rows were flushed decides whether these are merged at once.
	for ts := uint64(2); ts == 2 || e.Metrics().Runs < 2; ts++ {
		fillWithNoise(t, e, rows, 50, ts)
	}
	require.NoError(t, e.Warm(t.Context()))
	reads.Store(0)
	for i := range gets {
		v, err := e.Get(briefKey(i*(rows/gets-1)), latest, nil)
		require.NoError(t, err)
		require.False(t, v.Deleted)
	}
	require.Less(t, float64(reads.Load())/gets, 1.1)
}
