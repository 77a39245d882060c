package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/tallowmere/waybill"
)

func createIndexes(ctx context.Context, db *waybill.DB) error {
	index := waybill.Index{Name: "by-plate", Prefix: []byte("truck/"), Fields: []string{"plate"}}
	if _, err := db.CreateIndex(ctx, index, waybill.IndexOptions{}); !errors.Is(err, waybill.ErrAlreadyExists) {
		return err
	}
	return nil
}

var errTaken = errors.New("the plate is taken")

func registerTruck(ctx context.Context, db *waybill.DB, id, plate string) error {
	value, _ := json.Marshal(map[string]string{"plate": plate})
	_, err := db.Update(ctx, func(tx *waybill.Tx) error {
		for row, err := range tx.Lookup(waybill.Where("by-plate", plate)) {
			if err != nil {
				return err
			}
			if string(row.Key) != "truck/"+id {
				return fmt.Errorf("%w by %s", errTaken, row.Key)
			}
		}
		return tx.Put([]byte("truck/"+id), value)
	})
	return err
}
