package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/member"
)

func TestADiskNearItsLimitIsWatchedClosely(t *testing.T) {
	const gib = 1 << 30
	for used, want := range map[uint64]time.Duration{10 * gib: time.Second, 94 * gib: time.Second / 2, 95*gib - 1: 10 * time.Millisecond, 96 * gib: time.Second} {
		inc := &incarnation{members: member.NewTable(1, &wire.Member{Store: 1, DiskUsedBytes: used, DiskTotalBytes: 100 * gib})}
		require.Equal(t, want, inc.untilNextLook(), used)
	}
}
