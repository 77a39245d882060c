package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/url"
	"time"

	"github.com/tallowmere/waybill"
)

func queuePrefix(queue string) string { return "queue/" + url.PathEscape(queue) + "/" }

func enqueue(ctx context.Context, db *waybill.DB, queue string, item []byte) error {
	_, err := db.Put(ctx, fmt.Appendf(nil, "%s%020d-%s", queuePrefix(queue), time.Now().UnixNano(), rand.Text()), item)
	return err
}

// dequeue takes the oldest item, if there is one. What handle writes commits with the item's removal.
func dequeue(ctx context.Context, db *waybill.DB, queue string, handle func(*waybill.Tx, []byte) error) (found bool, err error) {
	_, err = db.Update(ctx, func(tx *waybill.Tx) error {
		found = false // The function may run again.
		for row, err := range tx.Scan(waybill.Prefix(queuePrefix(queue)), waybill.Limit(1)) {
			if err == nil {
				err = tx.Delete(row.Key)
			}
			if err != nil {
				return err
			}
			found = true
			return handle(tx, row.Value)
		}
		return nil
	})
	return found && err == nil, err
}
