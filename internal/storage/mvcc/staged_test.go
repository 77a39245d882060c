package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/base/span"
)

// I8: a table's own count stands only while the engine has all of its rows.
func TestATableIsCountedUnreadOnlyIfItIsWholeAndAlone(t *testing.T) {
	const id, position = 9, 5
	staged := func() *Engine {
		e := openOn(t, vfs.NewMem(), 1) // so that a removal cuts the table
		for _, block := range [][]byte{blockOf("b", "d", "f"), blockOf("m", "n")} {
			table, err := e.Table(block, position, id)
			require.NoError(t, err)
			require.NoError(t, e.IngestTable(table, "", between("a", "z")))
		}
		return e
	}
	expect := func(e *Engine, s span.Span, wantCount uint64, wantEnd, why string) {
		count, end, err := e.CountStaged(s, id, position)
		require.NoError(t, err, why)
		require.Equal(t, wantCount, count, why)
		require.Equal(t, wantEnd, string(end), why)
	}
	e, all := staged(), between("a", "z")
	expect(e, all, 3, "f\x00", "the first table")
	expect(e, between("f\x00", "z"), 2, "n\x00", "the second")
	expect(e, between("c", "z"), 0, "", "the span starts within a table")
	expect(e, between("a", "e"), 0, "", "it ends within one")
	for _, other := range [][2]uint64{{id + 1, position}, {id, position + 1}} {
		_, end, err := e.CountStaged(all, other[0], other[1])
		require.NoError(t, err)
		require.Nil(t, end, "another import, or position")
	}

	require.NoError(t, e.Erase(rows.Append(nil, rows.Entry{Key: []byte("d"), Timestamp: position})))
	expect(e, all, 0, "", "a row is erased")
	require.NoError(t, e.Flush())
	count, _, err := e.CountStaged(between("a", "g"), id, position)
	require.NoError(t, err)
	require.Contains(t, []uint64{0, 2}, count, "the erasure is in a table of its own, or compacted")

	e = staged()
	require.NoError(t, e.Remove(between("e", "g")))
	count, _, err = e.CountStaged(between("a", "g"), id, position)
	require.NoError(t, err)
	require.Contains(t, []uint64{0, 2}, count, "a part of the table is removed, and the rest perhaps rewritten")
}

// I8: among live rows, a row counts once wherever it lies, and however the pages end.
func TestRowsAreCountedAmongOlderAndNewerVersions(t *testing.T) {
	const id, opened, closed = 9, 5, 8
	e := openOn(t, vfs.NewMem(), 256) // so that a block is stored in slices
	require.NoError(t, e.Ingest(blockOf("a", "b", "c", "d", "e"), 2, id-1))
	require.NoError(t, e.Ingest(blockOf("b", "c", "d", "f"), opened, id))
	b := e.NewBatch()
	for _, key := range []string{"a", "c", "d"} {
		b.Put([]byte(key), opened+1, nil)
		b.Put([]byte(key), closed+1, nil)
	}
	require.NoError(t, b.Commit())
	require.NoError(t, e.Ingest(rows.Append(nil, rows.Entry{Key: []byte("d"), Timestamp: opened}), closed, id))
	require.NoError(t, e.Ingest(blockOf("e", "f"), closed+2, id+1))
	count := func(maxScanned int) (sum uint64) {
		for s := between("a", "z"); !s.Empty(); {
			n, end, err := e.CountRows(s, Undecided{Import: id, Positions: []uint64{closed, opened}}, maxScanned, nil)
			require.NoError(t, err)
			sum, s.Start = sum+n, end
		}
		return sum
	}
	require.Equal(t, []uint64{4, 4}, []uint64{count(1), count(100)})
	require.NoError(t, e.Flush())
	require.NoError(t, e.Erase(rows.Append(nil, rows.Entry{Key: []byte("c"), Timestamp: opened})))
	require.Equal(t, []uint64{3, 3}, []uint64{count(1), count(100)})
}
