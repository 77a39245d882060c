package mvcc

import (
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// tallyingFS counts the bytes that are read from tables.
type tallyingFS struct {
	vfs.FS
	read *atomic.Int64
}

type talliedFile struct {
	vfs.File
	read *atomic.Int64
}

func (fs tallyingFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	return talliedFile{f, fs.read}, err
}

func (f talliedFile) ReadAt(p []byte, offset int64) (int, error) {
	f.read.Add(int64(len(p)))
	return f.File.ReadAt(p, offset)
}

func TestAThinImportsRowsAreFoundWithoutReadingWhatTheyLieAmong(t *testing.T) {
	t.Parallel()
	const live, apart = 50_000, 100
	var read atomic.Int64
	e, err := Open(Options{FS: tallyingFS{vfs.NewMem(), &read}, Dir: "engine", CacheBytes: 4 << 20})
	require.NoError(t, err)
	defer e.Close()
	b, block := e.NewBatch(), []byte(nil)
	for i := range live {
		if b.Put(fmt.Appendf(nil, "k%06d", i), 1, []byte(rand.Text())); i%apart == 0 {
			block = rows.Append(block, rows.Entry{Key: fmt.Appendf(nil, "k%06di", i)})
		}
	}
	require.NoError(t, b.Commit())
	require.NoError(t, e.Flush())
	require.NoError(t, e.Ingest(block, 5, 7))
	read.Store(0)
	var found uint64
	for s := span.Prefix([]byte("k")); !s.Empty(); {
		left, err := e.Leftovers(s, LeftoverOptions{Import: 7, StoredAbove: 4, MaxScanned: 50_000})
		require.NoError(t, err)
		found, s.Start = found+left.Rows, left.End
	}
	require.EqualValues(t, live/apart, found)
	require.Less(t, read.Load(), e.Metrics().TableBytes/10)
}
