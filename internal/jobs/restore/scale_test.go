package restore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The last is the size that the store's TestTablesOfAHugeRestoreAreNotJoined has.
func TestBlocksGrowWithEachStoresShare(t *testing.T) {
	const blockMiB = 4
	for share, wantMiB := range map[uint64]uint32{1 << 20: 4, 10 << 30: 16, 128 << 30 / 3: 64} {
		require.Equal(t, wantMiB, blockMiB*scaleFor(share), share)
	}
}
