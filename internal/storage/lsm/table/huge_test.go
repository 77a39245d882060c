package table

import (
	"encoding/binary"
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

// hollow reads a file as if it had a hole, which stands for history that nobody reads.
type hollow struct {
	vfs.FS
	at, size int64
}

type hollowFile struct {
	vfs.File
	hole hollow
}

func (h hollow) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := h.FS.Open(name)
	return hollowFile{file, h}, err
}

func (f hollowFile) ReadAt(into []byte, offset int64) (int, error) {
	if offset >= f.hole.at {
		offset -= f.hole.size
	}
	return f.File.ReadAt(into, offset)
}

// A table is never cut within a key, so a key's history alone decides how large it gets.
func TestTableOfAnySizeCanBeRead(t *testing.T) {
	const versions, limit = 40_000, 1 << lowOffsetBits
	for _, size := range []int64{limit / 2, limit - 300_000, limit, 300 * limit} {
		fs := hollow{FS: vfs.NewMem(), size: size}
		file, err := fs.Create("table", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		w := NewWriter(file, 256)
		for i := range 100 {
			w.Add(entry.Append(nil, fmt.Appendf(nil, "cold%02d", i), 1, []byte("before")))
		}
		for ts := uint64(versions); ts > 0; ts-- {
			w.Add(entry.Append(nil, []byte("hot"), ts, binary.BigEndian.AppendUint64(nil, ts)))
			if ts == versions-1000 {
				w.write(len(w.unwritten))
				fs.at, w.written = w.written, w.written+size
			}
		}
		w.Add(entry.Append(nil, []byte("last"), 1, []byte("after")))
		info, err := w.Finish()
		require.NoError(t, err)

		var table Table
		table.Init(fs, "table", info, NewCache(1<<20, 1))
		var it Iterator
		it.Reset(&table, span.Span{End: []byte{0xff}})
		require.True(t, it.Find([]byte("cold00")), "%v", it.Err())
		require.Equal(t, "before", string(it.Version(1).Value()))
		require.True(t, it.Find([]byte("hot")))
		for ts := uint64(versions); ts > 0; ts-- {
			require.Equal(t, ts, binary.BigEndian.Uint64(it.Version(ts).Value()))
		}
		require.True(t, it.Find([]byte("last")))
		require.Equal(t, "after", string(it.Version(1).Value()))
		offset, err := table.Offset([]byte("last"))
		require.NoError(t, err)
		require.Greater(t, offset, size, "sizes decide splits and compactions")
		may, err := table.MayHold(entry.Hash([]byte("hot")), false)
		require.True(t, may && err == nil)
	}
}

func TestBlockThatCouldNotBeReadIsNotWritten(t *testing.T) {
	w := NewWriter(io.Discard, 256)
	w.put(make([]byte, 1<<lengthBits))
	_, err := w.Finish()
	require.ErrorIs(t, err, ErrTooLarge)
}
