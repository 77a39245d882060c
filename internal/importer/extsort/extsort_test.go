package extsort

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallowmere/waybill/api"
)

func show(row *Row) string { return fmt.Sprintf("%q %q %d", row.Key, row.Value, row.Order) }

func TestLimitsNeverChangeTheResult(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 0xff}), 0, 12)
	rapid.Check(t, func(rt *rapid.T) {
		fs := vfs.NewMem()
		s := New(t.Context(), fs, "sort", Limits{
			RunBytes: rapid.IntRange(1, 1000).Draw(rt, "run"), Workers: rapid.IntRange(1, 3).Draw(rt, "workers"), FanIn: rapid.IntRange(2, 5).Draw(rt, "fan-in"),
		})
		prefix := keys.Draw(rt, "prefix")
		var rows []*Row
		for i, key := range rapid.SliceOfN(keys, 0, 60).Draw(rt, "keys") {
			rows = append(rows, &Row{Key: slices.Concat(prefix, key), Value: make([]byte, i%3), Order: uint64(i * 37 % 61)})
			require.NoError(rt, s.Add(*rows[i]))
		}
		require.NoError(rt, s.Finish())
		slices.SortFunc(rows, compareRows)
		for range 2 {
			rest := rows
			require.NoError(rt, s.Sorted(func(row *Row) error {
				require.Equal(rt, show(rest[0]), show(row))
				rest = rest[1:]
				return nil
			}))
			require.Empty(rt, rest)
		}
		rest, cut := rows, slices.Concat(prefix, keys.Draw(rt, "cut"), []byte{0})
		for i, ends := range [][2][]byte{{nil, cut}, {cut, nil}} {
			require.NoError(rt, s.Between(ends[0], ends[1], func(row *Row) error {
				require.Equal(rt, show(rest[0]), show(row))
				require.Equal(rt, i == 0, string(row.Key) < string(cut))
				rest = rest[1:]
				return nil
			}))
		}
		require.Empty(rt, rest)
		require.NoError(rt, s.Close())
		_, err := fs.Stat("sort")
		require.ErrorIs(rt, err, os.ErrNotExist)
	})
}

func fill(s *Sorter, rows, valueBytes int) error {
	value := make([]byte, valueBytes)
	var key []byte
	for i := range rows {
		key = fmt.Appendf(key[:0], "shipment/%012d", rand.IntN(1<<30))
		if err := s.Add(Row{Key: key, Value: value, Order: uint64(i)}); err != nil {
			return err
		}
	}
	return s.Finish()
}

func ignore(*Row) error { return nil }

// Other systems have reported success for imports that lost rows to a failed flush.
func TestFailedWriteOfARunFailsTheSort(t *testing.T) {
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileWrite && op.Path == "sort/3" {
			return errorfs.ErrInjected
		}
		return nil
	}))
	s := New(t.Context(), fs, "sort", Limits{RunBytes: 1000})
	defer s.Close()
	require.ErrorIs(t, fill(s, 1000, 10), errorfs.ErrInjected)
}

// And for imports that took a failed read for the end of the input.
func FuzzDamagedRunIsNeverTakenForAShorterOne(f *testing.F) {
	f.Add(uint(0), byte(0))
	f.Add(uint(10), byte(0))
	f.Add(uint(40), byte(1))
	f.Fuzz(func(t *testing.T, at uint, flip byte) {
		const rows = 100
		fs := vfs.NewMem()
		s := New(t.Context(), fs, "sort", Limits{RunBytes: 1000})
		defer s.Close()
		require.NoError(t, fill(s, rows, 10))
		list := func() (all []string, err error) {
			err = s.Sorted(func(row *Row) error {
				all = append(all, show(row))
				return nil
			})
			return all, err
		}
		want, err := list()
		require.NoError(t, err)

		data, err := fs.UnsafeGetFileDataBuffer("sort/1")
		require.NoError(t, err)
		data, at = slices.Clone(data), at%uint(len(data))
		if data[at] ^= flip; flip == 0 {
			data = data[:at]
		}
		file, err := fs.Create("sort/1", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.Write(data)
		require.NoError(t, err)
		require.NoError(t, file.Close())

		if got, err := list(); err == nil {
			require.Equal(t, want, got)
		} else {
			require.True(t, api.HasCode(err, api.Code_DAMAGED), err)
		}
	})
}

func BenchmarkSort(b *testing.B) {
	const rows = 2_000_000
	for b.Loop() {
		s := New(b.Context(), vfs.Default, b.TempDir(), Limits{})
		require.NoError(b, fill(s, rows, 128))
		require.NoError(b, s.Sorted(ignore))
		require.NoError(b, s.Close())
	}
	b.ReportMetric(float64(rows*b.N)/b.Elapsed().Seconds(), "rows/s")
}
