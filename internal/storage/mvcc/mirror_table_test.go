package mvcc

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// S3, S5.
func TestMirrorTableStoresWhatMirrorDoes(t *testing.T) {
	open := func() *Engine {
		e, err := Open(Options{FS: vfs.NewMem(), Dir: "engine", CacheBytes: 1 << 20, MemTableBytes: 1 << 20, BulkBytes: 1 << 10})
		require.NoError(t, err)
		t.Cleanup(func() { e.Close() })
		return e
	}
	const count = 300
	batched, tabled, all := open(), open(), span.Prefix([]byte("k"))
	key := func(i int) []byte { return fmt.Appendf(nil, "k\x00%04d", i) }
	var block []byte
	for i := range count {
		block = rows.Append(block, rows.Entry{Key: key(i), Timestamp: 20 + uint64(i), Value: []byte("later"), Deleted: i%3 == 0})
		block = rows.Append(block, rows.Entry{Key: key(i), Timestamp: 10, Value: []byte("kept"), Author: []byte("clerk")})
	}
	tableOf := func(block []byte) []byte {
		file, err := tabled.MirrorTable(block)
		require.NoError(t, err)
		return file
	}
	require.Nil(t, tableOf(rows.Append(block, rows.Entry{Key: key(count - 1), Timestamp: 15})), "out of order")
	require.NoError(t, batched.Mirror(block))
	file := tableOf(block)
	for range 2 { // as after a crash
		require.NoError(t, tabled.IngestTable(file, "", all))
	}

	for _, versions := range []int{2, 1} {
		for i := range count {
			want, _, err := batched.History(key(i), 0, hlc.Max, 0, 0, nil)
			require.NoError(t, err)
			require.Len(t, want, versions)
			got, _, err := tabled.History(key(i), 0, hlc.Max, 0, 0, nil)
			require.NoError(t, err)
			require.Equal(t, want, got)
		}
		for _, e := range []*Engine{batched, tabled} {
			names, _, err := e.StoredAfter(all, 10, 1<<20)
			require.NoError(t, err)
			require.NoError(t, e.Rewind(all, names))
		}
	}
}
