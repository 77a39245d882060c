package importer

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterleavedPartitionsStartEverywhereAndLeaveFewGaps(t *testing.T) {
	for _, n := range []int{0, 1, lanes - 1, lanes + 1, 10 * lanes, 10*lanes + 7} {
		var list []int
		for i := range n {
			list = append(list, i)
		}
		mixed := interleave(list)
		require.Equal(t, list, slices.Sorted(slices.Values(mixed)))
		done, stretches := map[int]bool{}, 0
		for _, i := range mixed {
			if done[i] = true; !done[i-1] {
				stretches++
			}
		}
		require.LessOrEqual(t, stretches, lanes)
		if n >= 10*lanes {
			require.Greater(t, slices.Max(mixed[:lanes]), n*9/10)
		}
	}
}
