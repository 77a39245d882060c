package liveness

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
)

// R6. The news of starts covers a slip in this rule wherever it arrives, so no test of whole stores would show one.
func TestReplicaAwaitsTheVoucherUntilAllItsPeersHaveChecked(t *testing.T) {
	peers := map[wire.StoreID]*Peer{2: {}, 3: {}}
	for _, p := range peers {
		p.view.Store(&view{})
	}
	table := &Table{cfg: Config{Self: 1}}
	table.peers.Store(&peers)
	stopped := &wire.StoppedReplica{Peers: []wire.StoreID{2, 3}}
	require.False(t, table.AwaitsVoucher(stopped), "the stop named no voucher")

	table.voucher.Store(4)
	for _, id := range stopped.Peers {
		require.True(t, table.AwaitsVoucher(stopped), "store %d has yet to check", id)
		peers[id].checked.Store(true)
	}
	require.False(t, table.AwaitsVoucher(stopped))
	require.True(t, table.AwaitsVoucher(nil), "the stop listed no peers for this replica")
}
