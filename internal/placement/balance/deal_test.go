package balance

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/test/known"
)

func TestDealGivesFewerRangesToAStoreThatHoldsMuch(t *testing.T) {
	if known.Issue(t, "Restores fill nodes unevenly") {
		return
	}
	var stores []Store
	for node := range uint32(6) {
		stores = append(stores, Store{ID: wire.NewStoreID(node+1, 0), Live: true, Replicas: 10, Bytes: 1 << 30})
	}
	stores[0].Bytes = 100 << 30
	dealt := NewCluster(stores, simLimits).Deal(60)
	onFullest := slices.DeleteFunc(slices.Clone(dealt), func(home []wire.StoreID) bool { return !slices.Contains(home, stores[0].ID) })
	require.Less(t, len(onFullest), len(dealt)*Replicas/len(stores)*3/4)
}
