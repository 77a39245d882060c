package ingest

import (
	"context"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// OutcomesOf returns what a backup would now say of some imports, by ID. Those that never began to stage rows are left out.
func OutcomesOf(ctx context.Context, db *kv.DB, ids []uint64) (map[uint64]*chainpb.Outcome, error) {
	var wanted [][]byte
	for _, id := range ids {
		wanted = append(wanted, entryKey(id))
	}
	rows, err := db.GetMany(ctx, wanted, 0)
	found := outcomes{}
	for _, row := range rows {
		if err == nil && !row.Deleted {
			err = found.add(row.Value, row.Timestamp)
		}
	}
	return found, err
}
