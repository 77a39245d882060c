package extsort

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/base/span"
)

func show(row *Row) string { return fmt.Sprintf("%q %q %d", row.Key, row.Value, row.Order) }

func list(s *Sorter) (all []string, err error) {
	err = s.Sorted(func(row *Row) error {
		all = append(all, show(row))
		return nil
	})
	return all, err
}

// listSpan sorts a span of a run set, as a node does with a partition of an import.
func listSpan(ctx context.Context, p *RunSet, s span.Span, wanted func(uint64) bool) ([]string, error) {
	sorter := p.scratch.NewSorter(ctx)
	defer sorter.Close()
	if err := p.Frames(s, func(packed []byte) error { return sorter.AddFrame(packed, wanted) }); err != nil {
		return nil, err
	}
	return list(sorter)
}

var everything = span.Span{End: bytes.Repeat([]byte{0xff}, 30)}

func always(uint64) bool { return true }

func TestLimitsNeverChangeTheResult(t *testing.T) {
	keys := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 'a', 0xff}), 0, 12)
	rapid.Check(t, func(rt *rapid.T) {
		fs := vfs.NewMem()
		scratch := NewScratch(fs, "sort", Limits{
			RunBytes: rapid.OneOf(rapid.IntRange(1, 1000), rapid.IntRange(1, 30_000)).Draw(rt, "run"),
			Workers:  rapid.IntRange(1, 3).Draw(rt, "workers"), FanIn: rapid.IntRange(2, 5).Draw(rt, "fan-in"),
		})
		whole, runSet, prefix := scratch.NewSorter(t.Context()), scratch.NewRunSet(), keys.Draw(rt, "prefix")
		var rows []*Row
		for _, input := range rapid.SliceOfN(rapid.SliceOfN(keys, 0, 30), 0, 4).Draw(rt, "inputs") {
			s := scratch.NewSorter(t.Context())
			for _, key := range input {
				row := Row{Key: slices.Concat(prefix, key), Value: make([]byte, len(rows)%3), Order: uint64(len(rows) * 37 % 127)}
				require.NoError(rt, errors.Join(s.Add(row), whole.Add(row)))
				rows = append(rows, &row)
			}
			require.NoError(rt, errors.Join(s.Spill(), runSet.Take(s)))
			s.Close()
		}
		slices.SortFunc(rows, compareRows)
		want := func(s span.Span, wanted func(uint64) bool) (all []string) {
			for _, row := range rows {
				if s.Contains(row.Key) && wanted(row.Order) {
					all = append(all, show(row))
				}
			}
			return all
		}
		got, err := list(whole)
		require.NoError(rt, err)
		require.Equal(rt, want(everything, always), got)

		require.NoError(rt, runSet.Reduce(t.Context(), rapid.IntRange(1, 6).Draw(rt, "most")))
		s := span.Span{Start: slices.Concat(prefix, keys.Draw(rt, "from")), End: slices.Concat(prefix, keys.Draw(rt, "to"))}
		for _, s := range []span.Span{everything, s} {
			odd := func(order uint64) bool { return order%2 == 1 }
			for _, wanted := range []func(uint64) bool{always, odd} {
				got, err := listSpan(t.Context(), runSet, s, wanted)
				require.NoError(rt, err)
				require.Equal(rt, want(s, wanted), got)
			}
		}
		whole.Close()
		runSet.Close()
		left, _ := fs.List("sort")
		require.Empty(rt, left)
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
	return s.Spill()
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
	s := NewScratch(fs, "sort", Limits{RunBytes: 1000}).NewSorter(t.Context())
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
		s := NewScratch(fs, "sort", Limits{RunBytes: 1000}).NewSorter(t.Context())
		defer s.Close()
		require.NoError(t, fill(s, rows, 10))
		runSet := s.scratch.NewRunSet()
		require.NoError(t, runSet.Take(s))
		want, err := listSpan(t.Context(), runSet, everything, always)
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

		require.Len(t, want, rows)
		_, err = listSpan(t.Context(), runSet, everything, always)
		require.True(t, api.HasCode(err, api.Code_DAMAGED), err)
		require.True(t, api.HasCode(runSet.Reduce(t.Context(), 1), api.Code_DAMAGED))
	})
}

func TestSamplesFollowTheData(t *testing.T) {
	const rows, valueBytes = 100_000, 100
	scratch := NewScratch(vfs.NewMem(), "sort", Limits{RunBytes: 256 << 10})
	s, runSet := scratch.NewSorter(t.Context()), scratch.NewRunSet()
	defer s.Close()
	require.NoError(t, errors.Join(fill(s, rows, valueBytes), runSet.Take(s)))
	var total, firstFifth uint64
	for _, sample := range runSet.Samples() {
		if total += sample.Bytes; string(sample.Key) < fmt.Sprintf("shipment/%012d", 1<<30/5) {
			firstFifth += sample.Bytes
		}
	}
	require.EqualValues(t, rows*(len("shipment/")+12+valueBytes+recordHead+slotBytes), total)
	require.InEpsilon(t, total/5, firstFifth, 0.1)
}

func BenchmarkSort(b *testing.B) {
	const rows = 2_000_000
	for b.Loop() {
		s := NewScratch(vfs.Default, b.TempDir(), Limits{}).NewSorter(b.Context())
		require.NoError(b, fill(s, rows, 128))
		require.NoError(b, s.Sorted(ignore))
		s.Close()
	}
	b.ReportMetric(float64(rows*b.N)/b.Elapsed().Seconds(), "rows/s")
}
