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

// S5.
func TestRewindBringsBackWhatWasCachedAsNewerOrDeleted(t *testing.T) {
	e, err := Open(Options{FS: vfs.NewMem(), Dir: "engine", CacheBytes: 1 << 20, MemTableBytes: 1 << 20})
	require.NoError(t, err)
	defer e.Close()
	const count = 2000
	all, first := span.Prefix([]byte("k")), []byte("k0000")
	var block []byte
	for i := range count {
		key := fmt.Appendf(nil, "k%04d", i)
		block = rows.Append(block, rows.Entry{Key: key, Timestamp: 20, Value: []byte("later"), Deleted: i > 0})
		block = rows.Append(block, rows.Entry{Key: key, Timestamp: 10, Value: []byte("kept"), Deleted: i == 1, Author: []byte("clerk")})
	}
	require.NoError(t, e.Mirror(block))
	read := func() (value string, live int) {
		v, err := e.Get(first, hlc.Max, nil)
		require.NoError(t, err)
		page, err := e.Scan(all, ScanOptions{At: hlc.Max})
		require.NoError(t, err)
		return string(v.Value), len(page.Rows)
	}
	for range 2 {
		value, live := read()
		require.Equal(t, []any{"later", 1}, []any{value, live})
	}

	for rest := all; rest.Start != nil; {
		names, resume, err := e.StoredAfter(rest, 10, 4<<10)
		require.NoError(t, err)
		require.NoError(t, e.Rewind(rest, names))
		rest.Start = resume
	}
	value, live := read()
	require.Equal(t, []any{"kept", count - 1}, []any{value, live})
	history, _, err := e.History(first, 0, hlc.Max, 0, 0, nil)
	require.NoError(t, err)
	require.Len(t, history, 1)
	require.Equal(t, "clerk", string(history[0].Author))
}
