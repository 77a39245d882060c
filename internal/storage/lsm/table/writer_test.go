package table

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/storage/lsm/entry"
)

var allKeys = span.Span{Start: []byte{}, End: []byte{0xff}}

func numbered(i int) []byte { return fmt.Appendf(nil, "key%06d", i) }

func writeTable(t *testing.T, disk vfs.FS, path string, blockBytes int, fill func(*Writer)) *Table {
	file, err := disk.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	w := NewWriter(file, blockBytes)
	fill(w)
	info, err := w.Finish()
	require.NoError(t, err)
	require.NoError(t, file.Sync())
	require.NoError(t, file.Close())
	table := new(Table)
	table.Init(disk, path, info, NewCache(1<<30, 10))
	t.Cleanup(table.Close)
	return table
}

// noise adds numbered keys whose values do not compress.
func noise(keys, valueBytes int) func(*Writer) {
	return func(w *Writer) {
		random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
		for i := range keys {
			_, _ = random.Read(value)
			w.Add(entry.Append(nil, numbered(i), 1, value))
		}
	}
}

func TestJoiningSmallBlocksDoesNotStretchThem(t *testing.T) {
	const large = 32 << 10
	disk := vfs.NewMem()
	var it Iterator
	it.Reset(writeTable(t, disk, "small", 4<<10, noise(5000, 256)), allKeys)
	joined := writeTable(t, disk, "joined", large, func(w *Writer) {
		for key := it.SeekGE(allKeys.Start); key != nil; key = it.Next() {
			if !it.AtBlock(nil) || !w.Copy(&it, func(entry.Entry) bool { return true }) {
				w.Add(it.Version(entry.Latest))
			}
		}
	})
	require.EqualValues(t, 5000, joined.Entries)
	it.Reset(joined, allKeys)
	for key := it.SeekGE(allKeys.Start); key != nil; key = it.Next() {
		require.LessOrEqual(t, it.current.loaded.length, large)
	}
}
