package enrol

import (
	"errors"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/cluster/member"
)

func TestOldCopyDoesNotEndALifeThatMissesOneQuestion(t *testing.T) {
	for age, gone := range map[uint32]bool{0: false, math.MaxUint32: true} {
		calls := 0
		g := Granter{Members: member.NewTable(1, &wire.Member{Store: 1}), Dial: func(string) (*grpc.ClientConn, error) {
			calls++
			return nil, errors.New("no answer")
		}}
		g.Members.Merge(&wire.Gossip{Members: []*wire.Member{{Store: 3, Version: 1, Address: "moved", AgeMs: age}}})
		err := g.checkGone(t.Context(), &wire.Registration{Store: 3, Address: "moved"}, "left")
		if gone {
			require.NoError(t, err)
			require.Equal(t, 2, calls)
		} else {
			require.True(t, api.HasCode(err, api.Code_UNAVAILABLE), err)
		}
	}
}
