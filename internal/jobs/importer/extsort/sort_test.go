package extsort

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The keys share long stretches, repeat, and differ by zeros at their ends, which abbreviations do not show.
func TestRadixSortAgreesWithComparisons(t *testing.T) {
	pieces := []string{"", "\x00", "\x00\x00\x00\x00\x00\x00\x00\x00", "a", "\xff", "shipment/0000000", "depot/0"}
	for seed := range uint64(12) {
		random, b := rand.New(rand.NewPCG(seed, 0)), &buffer{limit: 1 << 20}
		var want []*Row
		for _, order := range random.Perm(3000) {
			row := Row{Order: uint64(order)}
			for range seed % 6 {
				row.Key = append(row.Key, pieces[random.IntN(len(pieces))]...)
			}
			if seed >= 6 {
				row.Key = append(row.Key, byte(random.Uint32()))
			}
			b.add(row)
			want = append(want, &row)
		}
		slices.SortFunc(want, compareRows)
		b.sort(nil)
		require.True(t, slices.EqualFunc(want, b.slots, func(row *Row, s slot) bool {
			return bytes.Equal(row.Key, b.row(s).Key) && row.Order == b.row(s).Order
		}), "seed %d", seed)
	}
}

func BenchmarkBuffer(b *testing.B) {
	full := &buffer{limit: 32 << 20}
	for full.size() < full.limit {
		full.add(Row{Key: fmt.Appendf(nil, "s/%09d/e/%d", rand.IntN(1e6), rand.IntN(5)), Value: make([]byte, 128)})
	}
	unsorted := slices.Clone(full.slots)
	for b.Loop() {
		copy(full.slots, unsorted)
		full.sort(nil)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(unsorted)), "ns/row")
}
