package main

import (
	"context"
	"errors"
	"math/rand/v2"

	"github.com/tallowmere/waybill"
)

// deliver sends, in random order, those of the outbox's oldest messages that no other worker takes. It returns how many it saw.
func deliver(ctx context.Context, db *waybill.DB, window int, send func([]byte) error) (int, error) {
	var keys [][]byte
	for row, err := range db.Scan(ctx, waybill.Prefix("outbox/"), waybill.Limit(window)) {
		if err != nil {
			return 0, err
		}
		keys = append(keys, row.Key)
	}
	for _, i := range rand.Perm(len(keys)) {
		_, err := db.Update(ctx, func(tx *waybill.Tx) error {
			// This waits for a worker that has the message, and then finds it gone.
			row, err := tx.GetRowForUpdate(keys[i])
			if err != nil {
				return err
			}
			return errors.Join(send(row.Value), tx.Delete(keys[i]))
		})
		if errors.Is(err, waybill.ErrNotFound) {
			break // Others have been here, so look again.
		} else if err != nil {
			return 0, err
		}
	}
	return len(keys), nil
}
