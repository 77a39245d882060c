package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheCachesSharesFollowTheStoresSize(t *testing.T) {
	chosen, byDefault := Options{CacheBytes: 8 << 30}, Options{CacheBytes: 8 << 30, SharedMemory: true}
	require.EqualValues(t, 4<<30, chosen.newestBytes(0))
	require.EqualValues(t, 128<<20, byDefault.newestBytes(0))
	require.EqualValues(t, 1<<30, chosen.newestBytes(1<<40))
	require.EqualValues(t, 1<<30, byDefault.newestBytes(1<<40))
}
