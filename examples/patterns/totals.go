package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/tallowmere/waybill"
)

// book records a shipment once, and keeps its depot's totals and the outbox in step with it.
func book(ctx context.Context, db *waybill.DB, id, depot string, kilos int64) error {
	_, err := db.Update(ctx, func(tx *waybill.Tx) error {
		key := []byte("booking/" + id)
		if _, err := tx.GetForUpdate(key); !errors.Is(err, waybill.ErrNotFound) {
			return err
		}
		return errors.Join(
			tx.Put(key, []byte(depot)),
			tx.Add([]byte("bookings/"+depot), 1),
			tx.Add([]byte("kilos/"+depot), kilos),
			tx.Put(fmt.Appendf(nil, "outbox/%020d-%s", time.Now().UnixNano(), id), []byte(id)),
		)
	})
	return err
}
