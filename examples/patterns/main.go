// Command patterns runs the examples of docs/tasks/patterns.md. It writes and deletes keys, so give it a cluster
// from `waybill dev`.
package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"time"

	"github.com/tallowmere/waybill"
)

func main() {
	if len(os.Args) < 2 {
		log.Fatal("usage: patterns HOST:PORT...")
	}
	if err := run(os.Args[1:], os.Stdout); err != nil {
		log.Fatal(err)
	}
}

func run(endpoints []string, out io.Writer) error {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	db, err := waybill.Open(ctx, endpoints)
	if err != nil {
		return err
	}
	defer db.Close()

	if err := cmp.Or(createIndexes(ctx, db), registerTruck(ctx, db, "1", "SN27 ABC")); err != nil {
		return err
	}
	fmt.Fprintln(out, "a second truck:", registerTruck(ctx, db, "2", "SN27 ABC"))

	if _, err := db.Exec(ctx, waybill.NewTxn().Put([]byte("shipment/1"), []byte("Hull")).Put([]byte("shipment/2"), []byte("Leith"))); err != nil {
		return err
	}
	for next := new(cursor); next != nil; {
		var rows []waybill.Row
		if rows, next, err = page(ctx, db, "shipment/", *next, 1); err != nil {
			return err
		}
		fmt.Fprintf(out, "a page: %s is at %s\n", rows[0].Key, rows[0].Value)
	}

	for range 2 {
		if err := errors.Join(charge(ctx, db, "request-1", "acme", 100), chargeInvoice(ctx, db, "1", "acme", 20)); err != nil {
			return err
		}
	}
	balance, err := db.Get(ctx, []byte("balance/acme"))
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "charged once each: %s\n", balance)

	if err := enqueue(ctx, db, "arrivals", []byte("shipment/1")); err != nil {
		return err
	}
	found, err := dequeue(ctx, db, "arrivals", func(tx *waybill.Tx, item []byte) error { return tx.Put(append([]byte("event/"), item...), nil) })
	if err != nil {
		return err
	}
	fmt.Fprintln(out, "handled an item:", found)

	if err := book(ctx, db, "1", "Hull", 900); err != nil {
		return err
	}
	if _, err := deliver(ctx, db, 8, func([]byte) error { return nil }); err != nil {
		return err
	}

	deleted, err := purge(ctx, db, waybill.Prefix("event/shipment/"), 1000)
	if err == nil {
		fmt.Fprintln(out, "purged:", deleted)
	}
	return err
}
