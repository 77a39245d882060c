package lsm

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/test/bubble"
)

func TestGetsReadNoFilterAndNoIndexTwiceInASmallTreeOfManyTimesItsCache(t *testing.T) {
	const keys, gets, cacheBytes, bufferBytes = 200_000, 500, 160 << 10, 4 << 20
	bubble.Test(t, func(t *testing.T) {
		db, err := Open(Options{FS: vfs.NewMem(), Dir: "tree", CacheBytes: cacheBytes, BufferBytes: bufferBytes, Logger: slog.New(slog.DiscardHandler)})
		require.NoError(t, err)
		defer func() { require.NoError(t, db.Close()) }()
		fill(t, db, keys, 1)
		require.NoError(t, db.Compact())
		require.Greater(t, db.Metrics().TableBytes, int64(130*cacheBytes))
		pagesRead := func() int64 {
			before, v := db.Metrics().Reads.Pages, db.Pin()
			defer v.Close()
			for range gets {
				it := v.Find(numbered(rand.IntN(keys)), true)
				require.NotNil(t, it.Version(entry.Latest))
				require.NoError(t, it.Close())
			}
			return db.Metrics().Reads.Pages - before
		}
		for round := range uint64(3) {
			var b Batch
			for i := range keys / 2 {
				b.Set(numbered(2*i+int(round%2)), 2+round, numbered(rand.Int()))
			}
			require.NoError(t, db.Commit(&b))
			require.NoError(t, db.Flush())
			require.NoError(t, db.Settle())
			pagesRead()
			require.Less(t, pagesRead(), int64(gets/10))
		}
	})
}
