package main

import (
	"context"
	"slices"

	"github.com/tallowmere/waybill"
)

// purge deletes a span's rows, a batch to a transaction. After a failure, call it again.
func purge(ctx context.Context, db *waybill.DB, span waybill.Span, batch int) (deleted int, err error) {
	for {
		txn, count := waybill.NewTxn(), 0
		for row, err := range db.Scan(ctx, span, waybill.Limit(batch)) {
			if err != nil {
				return deleted, err
			}
			// Going on after the last key saves stepping over the deletions so far.
			txn, count, span.From = txn.Delete(row.Key), count+1, slices.Concat(row.Key, []byte{0})
		}
		if count == 0 {
			return deleted, nil
		}
		if _, err := db.Exec(ctx, txn); err != nil {
			return deleted, err
		}
		deleted += count
	}
}
