package mvcc

import (
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
)

// Each flush would end the buffer early, and leave a small run to be merged.
func TestBlocksOfTinyRowsAndCollectionsBringOnNoFlush(t *testing.T) {
	t.Parallel()
	e, err := Open(Options{FS: vfs.NewMem(), Dir: "store", CacheBytes: 1 << 20})
	require.NoError(t, err)
	defer func() { require.NoError(t, e.Close()) }()
	var n uint32
	key := func(i uint32) []byte { return binary.BigEndian.AppendUint32([]byte("k"), i) }
	for range 5 {
		var block []byte
		for ; len(block) < e.SmallBytes(); n++ {
			block = rows.Append(block, rows.Entry{Key: key(n)})
		}
		require.NoError(t, e.Ingest(block, 1, 7))
	}
	commit(t, e, func(b *Batch) {
		for i := range n {
			b.Put(key(i), 3, nil)
		}
	})
	require.NoError(t, e.Collect(everything, 3, func(uint64) hlc.Timestamp { return 2 }))
	require.NoError(t, e.Settle())
	require.Equal(t, []uint64{3}, storedTimes(t, e, string(key(n-1))))
	require.Zero(t, e.Metrics().Flushes)
}
