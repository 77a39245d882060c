package rewind

import (
	"context"
	"encoding/binary"

	"github.com/tallowmere/waybill/api/chainpb"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// periodsTable has a row for each revert. Its name is the time that the revert went back to, and its timestamp the revert's end.
const periodsTable = "reverted"

// notePeriod comes last, so that a backup covers no time which the ranges refuse.
func (r *reverter) notePeriod(ctx context.Context) error {
	_, err := r.commit(ctx, func(tx *kv.Tx) error {
		return tx.Put(keys.System(periodsTable, binary.BigEndian.AppendUint64(nil, r.record.To)), nil)
	})
	return err
}

// Reverted returns the periods whose writes recoveries have undone.
func Reverted(ctx context.Context, db *kv.DB) (periods []*chainpb.Reverted, _ error) {
	for row, err := range db.Scan(ctx, keys.Table(periodsTable), kv.ScanOptions{}) {
		if err != nil {
			return nil, err
		}
		periods = append(periods, &chainpb.Reverted{After: binary.BigEndian.Uint64(row.Key[len(row.Key)-8:]), Until: row.Timestamp})
	}
	return periods, nil
}
