package enrol

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/member"
)

// U3
func TestCommonVersionCountsEveryNodeThatMayReturn(t *testing.T) {
	members := member.NewTable(1, &wire.Member{Store: 1, Protocol: 5})
	members.Merge(&wire.Gossip{Members: []*wire.Member{{Store: 2, Protocol: 6}, {Store: 3, Protocol: 4, AgeMs: math.MaxUint32}}})
	require.Equal(t, []uint32{3}, Behind(members, 5, 3), "one that is off")
	require.Equal(t, []uint32{4}, Behind(members, 4, 4), "one that has not been heard of")
	members.SetPolicy(&wire.Policy{Revision: 1, Orders: []*wire.Order{{Node: 3, Kind: wire.Order_REMOVED}}})
	require.Empty(t, Behind(members, 5, 3))
	require.Equal(t, []uint32{1}, Behind(members, 6, 3))
}
