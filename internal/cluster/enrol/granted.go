package enrol

import (
	"context"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/client/systable"
)

// NeverGranted returns those of some stores whose node, or whose life, the table of nodes has yet to come to.
func NeverGranted(ctx context.Context, db *kv.DB, stores []wire.StoreID) (never []wire.StoreID, _ error) {
	wanted := make([][]byte, len(stores))
	for i, store := range stores {
		wanted[i] = nodeKey(wire.NodeOf(store))
	}
	rows, err := systable.GetMany[wire.Registration](ctx, db, wanted, registrationVersion)
	for i, row := range rows {
		if store := stores[i]; store != Founder && (row == nil || wire.LifeOf(row.Store) < wire.LifeOf(store)) {
			never = append(never, store)
		}
	}
	return never, err
}
