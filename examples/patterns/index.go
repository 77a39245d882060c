package main

import (
	"context"
	"errors"
	"net/url"
	"strings"

	"github.com/tallowmere/waybill"
)

// Escaping keeps a slash in one depot's name from putting its entries under another's.
func depotPrefix(depot string) string { return "by-depot/" + url.PathEscape(depot) + "/" }

func moveShipment(ctx context.Context, db *waybill.DB, id, depot string) error {
	_, err := db.Update(ctx, func(tx *waybill.Tx) error {
		key := []byte("shipment/" + id)
		old, err := tx.GetForUpdate(key)
		if err == nil {
			err = tx.Delete([]byte(depotPrefix(string(old)) + id))
		}
		if err != nil && !errors.Is(err, waybill.ErrNotFound) {
			return err
		}
		return errors.Join(tx.Put(key, []byte(depot)), tx.Put([]byte(depotPrefix(depot)+id), nil))
	})
	return err
}

func shipmentsAt(ctx context.Context, db *waybill.DB, depot string) (ids []string, err error) {
	for row, err := range db.Scan(ctx, waybill.Prefix(depotPrefix(depot))) {
		if err != nil {
			return nil, err
		}
		ids = append(ids, strings.TrimPrefix(string(row.Key), depotPrefix(depot)))
	}
	return ids, nil
}
