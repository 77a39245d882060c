package mvcc

import (
	"fmt"
	"math/rand/v2"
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

// S2, S3, S5. A stretch's blocks come in any order and more than once, as tables or batches, while reads fill the caches.
func TestMirroredTablesAmongRowsLeaveNoReadStale(t *testing.T) {
	e, err := Open(Options{FS: vfs.NewMem(), Dir: "engine", CacheBytes: 1 << 20, MemTableBytes: 1 << 16, BulkBytes: 1})
	require.NoError(t, err)
	defer e.Close()
	const count, stretches = 100, 20
	random, all := rand.New(rand.NewPCG(1, 2)), span.Prefix([]byte("k"))
	// At each time a third of the keys keep their versions. At every fifth, all are deleted.
	written := func(i int, at hlc.Timestamp) bool { return at == 1 || at%5 == 0 || (i+int(at))%3 != 0 }
	version := func(i int, at hlc.Timestamp) rows.Entry {
		for !written(i, at) {
			at--
		}
		return rows.Entry{Key: fmt.Appendf(nil, "k%03d", i), Timestamp: at, Deleted: at%5 == 0}
	}
	requireState := func(at hlc.Timestamp) {
		live := 0
		for i := range count {
			want := version(i, at)
			got, err := e.Get(want.Key, at, nil)
			require.NoError(t, err)
			require.Equal(t, want.Timestamp, got.Timestamp)
			require.Equal(t, want.Deleted, got.Deleted)
			if !want.Deleted {
				live++
			}
		}
		page, err := e.Scan(all, ScanOptions{At: at})
		require.NoError(t, err)
		require.Len(t, page.Rows, live)
	}
	mirror := func(at hlc.Timestamp) {
		var block []byte
		for i := range count {
			if written(i, at) {
				block = rows.Append(block, version(i, at))
			}
		}
		if random.IntN(4) == 0 {
			require.NoError(t, e.Mirror(block))
			return
		}
		file, err := e.MirrorTable(block)
		require.NoError(t, err)
		require.NotNil(t, file)
		require.NoError(t, e.IngestTable(file, "", all))
	}
	shown := hlc.Timestamp(1)
	mirror(shown)
	for stretch := range stretches {
		for _, n := range random.Perm(4) {
			mirror(shown + 1 + hlc.Timestamp(n%3))
			requireState(shown)
		}
		if stretch < stretches-1 {
			shown += 3
			requireState(shown)
		}
	}
	names, _, err := e.StoredAfter(all, shown, 1<<20)
	require.NoError(t, err)
	require.NoError(t, e.Rewind(all, names))
	requireState(shown)
	require.NoError(t, e.db.Flush())
	names, _, err = e.StoredAfter(all, shown, 1<<20)
	require.NoError(t, err)
	require.Empty(t, names)
}
