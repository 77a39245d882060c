// Command app uses the client from a module of its own.
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/tallowmere/waybill"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		log.Fatal(err)
	}
}

func run(endpoints []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	db, err := waybill.Open(ctx, endpoints)
	if err != nil {
		return err
	}
	defer db.Close()
	key := []byte("shipment/1")
	if _, err := db.Put(ctx, key, []byte("packed")); err != nil {
		return err
	}
	ts, err := db.Update(ctx, func(tx *waybill.Tx) error {
		header, err := tx.GetForUpdate(key)
		if err != nil {
			return err
		}
		return tx.Put(key, append(header, ", loaded"...))
	})
	if err != nil {
		return err
	}
	for row, err := range db.AsOf(ts).Scan(ctx, waybill.Prefix("shipment/")) {
		if err != nil {
			return err
		}
		fmt.Printf("%s = %s\n", row.Key, row.Value)
	}
	return nil
}
