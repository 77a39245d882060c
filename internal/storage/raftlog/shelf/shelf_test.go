package shelf

import (
	"fmt"
	"io"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// add shelves three ranges' entries in (after, after+20], ten to a block.
func add(t *testing.T, s *Shelf, after uint64) {
	require.NoError(t, s.Add(func(yield func(*wire.RangeMessage) bool) {
		for n := range uint64(6) {
			m := &wire.RangeMessage{Range: 1 + n/2, From: 1, Index: after + n%2*10}
			for i := m.Index + 1; i <= m.Index+10; i++ {
				m.Entries = append(m.Entries, &wire.Entry{Index: i, Data: fmt.Append(nil, m.Range, i)})
			}
			yield(m)
		}
	}))
}

// reach returns how far range 2's entries go on from an index, and checks them.
func reach(t *testing.T, s *Shelf, after uint64) uint64 {
	for b := range s.After(Place{2, 1, after}) {
		m, err := b.Unpack()
		require.NoError(t, err)
		if m.Index > after {
			break
		}
		for _, e := range m.Entries[after-m.Index:] {
			after++
			require.Equal(t, fmt.Sprint(2, after), string(e.Data))
		}
	}
	return after
}

func TestEntriesAreFoundAcrossFilesRepeatsAndRestartsUpToAGap(t *testing.T) {
	fs := vfs.NewMem()
	for _, after := range []uint64{5, 25, 30, 70} {
		add(t, Open(fs, ""), after)
	}
	s := Open(fs, "")
	for after, want := range map[uint64]uint64{4: 4, 5: 50, 17: 50, 49: 50, 50: 50, 70: 90} {
		require.Equal(t, want, reach(t, s, after))
	}
	s.Trim(s.Bytes() - 1)
	require.EqualValues(t, 17, reach(t, s, 17))
	require.EqualValues(t, 50, reach(t, s, 25))
	s.Trim(0)
	require.Zero(t, Open(fs, "").Bytes())
}

func TestNoDamagedByteGivesAWrongEntry(t *testing.T) {
	s := Open(vfs.NewMem(), "")
	add(t, s, 0)
	file, err := s.fs.OpenReadWrite(s.path(0), vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	short := 0
	for at, sound := range content {
		_, err = file.WriteAt([]byte{sound ^ 1}, int64(at))
		require.NoError(t, err)
		if reach(t, s, 0) < 20 {
			short++
		}
		_, err = file.WriteAt([]byte{sound}, int64(at))
		require.NoError(t, err)
	}
	require.Greater(t, short, len(content)/5)
}
