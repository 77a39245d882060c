package lsm

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
	"github.com/tallowmere/waybill/internal/storage/lsm/table"
	"github.com/tallowmere/waybill/test/bubble"
)

// ingestNoise adds a table of one entry, whose value does not compress.
func ingestNoise(t testing.TB, db *DB, key []byte, size int64) {
	value := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	var file bytes.Buffer
	w := table.NewWriter(&file, db.BlockBytes())
	w.Add(entry.Append(nil, key, 1, value))
	_, err := w.Finish()
	require.NoError(t, errors.Join(err, db.Ingest(file.Bytes(), "")))
}

// The tree is 250 times its buffer, and grows by a half in scattered writes. It is reopened in the middle of merges.
func TestTiersRewriteLittleAndStaySmall(t *testing.T) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		const n, bufferBytes = 36_000, 16 << 10
		fs, noise, value := vfs.NewMem(), rand.NewChaCha8([32]byte{1}), make([]byte, 100)
		db := openOn(t, fs, 1<<20)
		defer func() { require.NoError(t, db.Close()) }()
		fill(t, db, n, 1)
		require.NoError(t, db.Close())
		db = openOn(t, fs, bufferBytes)
		require.NoError(t, db.Compact())
		loaded, compacted, deepest := db.Metrics().TableBytes, -db.Metrics().CompactedBytes, 0
		var b Batch
		for i := range n / 2 {
			_, _ = noise.Read(value)
			if b.Set(numbered(i*7919%n), 2, value); i%100 < 99 {
				continue
			}
			require.NoError(t, errors.Join(db.Commit(&b), db.Flush()))
			if b.Reset(); i%2300 == 99 {
				require.NoError(t, db.Close())
				compacted += db.Metrics().CompactedBytes
				db = openOn(t, fs, bufferBytes)
			}
			require.NoError(t, db.Settle())
			now := db.state.Load().tree
			size, _ := now.weigh(now.tiered())
			require.LessOrEqual(t, size, now.bottom().bytes/tieredShare)
			require.LessOrEqual(t, len(now.used), youngRuns+2*tierRuns)
			if now.free(deepest+1) < tierRuns {
				deepest++
			}
		}
		compacted += db.Metrics().CompactedBytes
		t.Logf("rewritten %.1f times, down to tier %d", float64(compacted)/float64(loaded/2), deepest)
		require.Positive(t, deepest)
		require.Less(t, compacted, 13*loaded/2)
		require.Equal(t, n+n/2, countKeys(t, db))
	})
}
