package coordinate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/api/wire"
)

// R3: its next try would hold that room, which calls to healthy ranges need, for as long as the other range is away.
func TestTransactionThatMeetsAnAbsentRangeAsksForNoRoom(t *testing.T) {
	gets := &wire.Txn{Gets: [][]byte{[]byte("m")}, Room: 10}
	a := &attempt{commit: &wire.Commit{Id: &wire.TxnID{Born: 1}, Txn: gets}, id: &wire.Attempt{}}
	a.anchor, a.others = &part{txn: &wire.Txn{}}, []*part{{txn: gets}, {txn: &wire.Txn{}}}
	a.others[0].err, a.others[1].err = wire.WantsRoom(100), api.Errorf(api.Code_UNAVAILABLE, "no majority")
	require.Equal(t, api.Code_UNAVAILABLE, a.voted().reply.GetError().GetCode())
}
