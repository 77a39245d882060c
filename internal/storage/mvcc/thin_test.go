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

const thinLive, thinApart = 50_000, 100

// amongLiveRows returns a store, a block of an import that is thinly spread over it, and the count of bytes read.
func amongLiveRows(t *testing.T) (*Engine, []byte, *atomic.Int64) {
	var read atomic.Int64
	e, err := Open(Options{FS: tallyingFS{vfs.NewMem(), &read}, Dir: "engine", CacheBytes: 4 << 20})
	require.NoError(t, err)
	t.Cleanup(func() { _ = e.Close() })
	b, block := e.NewBatch(), []byte(nil)
	for i := range thinLive {
		b.Put(fmt.Appendf(nil, "k%06d", i), 1, []byte(rand.Text()))
		if i%thinApart == 0 {
			block = rows.Append(block, rows.Entry{Key: fmt.Appendf(nil, "k%06di", i)})
		}
	}
	require.NoError(t, b.Commit())
	require.NoError(t, e.Flush())
	return e, block, &read
}

func TestAThinImportsRowsAreFoundWithoutReadingWhatTheyLieAmong(t *testing.T) {
	t.Parallel()
	e, block, read := amongLiveRows(t)
	require.NoError(t, e.Ingest(block, 5, 7))
	read.Store(0)
	var found uint64
	for s := span.Prefix([]byte("k")); !s.Empty(); {
		left, err := e.Leftovers(s, LeftoverOptions{Import: 7, StoredAbove: 4, MaxScanned: 50_000})
		require.NoError(t, err)
		found, s.Start = found+left.Rows, left.End
	}
	require.EqualValues(t, thinLive/thinApart, found)
	require.Less(t, read.Load(), e.Metrics().TableBytes/10)
}

func TestAThinImportAndItsExportReadLittleOfWhatTheyLieAmong(t *testing.T) {
	t.Parallel()
	e, block, read := amongLiveRows(t)
	read.Store(0)
	existing, err := e.Existing(rows.Append(block, rows.Entry{Key: []byte("k049999")}), nil)
	require.NoError(t, err)
	require.Equal(t, [][]byte{[]byte("k049999")}, existing)
	t.Logf("the check read %d of %d bytes", read.Load(), e.Metrics().TableBytes)
	require.Less(t, read.Load(), e.Metrics().TableBytes/10)

	require.NoError(t, e.Ingest(block, 5, 7))
	require.NoError(t, e.Flush())
	read.Store(0)
	page, err := e.Export(span.Prefix([]byte("k")), ExportOptions{Start: 6, End: 9, StoredAbove: 4, Outcomes: func(uint64) uint64 { return 8 }})
	require.NoError(t, err)
	require.Nil(t, page.Resume)
	found := 0
	for range checkedRows(page.Block) {
		found++
	}
	require.Equal(t, thinLive/thinApart, found)
	t.Logf("the export read %d", read.Load())
	require.Less(t, read.Load(), e.Metrics().TableBytes/10)
}
