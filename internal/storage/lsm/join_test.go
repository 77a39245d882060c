package lsm

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/span"
)

// Each unit of a restore ends with a short table.
func TestTablesOfAHugeRestoreAreNotJoined(t *testing.T) {
	const largestTable = 128 << 20
	for blockMiB, joined := range map[int64]bool{16: true, 64: false} {
		var all []slice
		for i := range 30 {
			f := &file{}
			f.DataBytes, f.FilterPages = []int64{blockMiB, blockMiB, 3}[i%3]<<20, 1
			all = append(all, slice{span.Key(numbered(i)), f, f.DataBytes})
		}
		require.Equal(t, joined, !smallNeighbours(all, largestTable).Empty(), blockMiB)
	}
}
