package waybill_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server"
)

func Example() {
	ctx := context.Background()
	endpoints, stop := exampleCluster(ctx) // such as []string{"127.0.0.1:7400"}
	defer stop()

	db, err := waybill.Open(ctx, endpoints)
	if err != nil {
		panic(err)
	}
	defer db.Close()

	key := []byte("shipment/1")
	packed, err := db.Put(ctx, key, []byte("packed"))
	if err != nil {
		panic(err)
	}
	loaded, err := db.Update(ctx, func(tx *waybill.Tx) error {
		header, err := tx.GetForUpdate(key)
		if err != nil {
			return err
		}
		return tx.Put(key, append(header, ", loaded"...))
	})
	if err != nil {
		panic(err)
	}

	for _, at := range []waybill.Timestamp{packed, loaded} {
		for row, err := range db.AsOf(at).Scan(ctx, waybill.Prefix("shipment/")) {
			if err != nil {
				panic(err)
			}
			fmt.Printf("%s: %s\n", row.Key, row.Value)
		}
	}
	// Output:
	// shipment/1: packed
	// shipment/1: packed, loaded
}

func ExampleDB_Exec() {
	ctx := context.Background()
	db, stop := exampleDB(ctx)
	defer stop()

	// The second request repeats the first, and the third is a new one for the same shipment.
	for _, request := range []string{"request-1", "request-1", "request-2"} {
		key := []byte("shipment/1")
		txn := waybill.NewTxn().WithID(request).IfAbsent(key).Put(key, []byte("packed")).Add([]byte("shipments"), 1)
		switch result, err := db.Exec(ctx, txn); {
		case errors.Is(err, waybill.ErrConditionFailed):
			fmt.Println(request, "found that it exists")
		case err != nil:
			panic(err)
		default:
			fmt.Printf("%s made shipment number %s\n", request, result.Counters[0].Value)
		}
	}
	// Output:
	// request-1 made shipment number 1
	// request-1 made shipment number 1
	// request-2 found that it exists
}

func ExampleDB_Scan() {
	ctx := context.Background()
	db, stop := exampleDB(ctx)
	defer stop()
	for i, event := range []string{"packed", "loaded", "delivered"} {
		if _, err := db.Put(ctx, fmt.Appendf(nil, "shipment/1/%04d", i), []byte(event)); err != nil {
			panic(err)
		}
	}

	for row, err := range db.Scan(ctx, waybill.Prefix("shipment/1/"), waybill.Reverse(), waybill.Limit(2)) {
		if err != nil {
			panic(err)
		}
		fmt.Printf("%s: %s\n", row.Key, row.Value)
	}
	// Output:
	// shipment/1/0002: delivered
	// shipment/1/0001: loaded
}

func ExampleDB_Begin() {
	ctx := context.Background()
	db, stop := exampleDB(ctx)
	defer stop()

	tx := db.Begin(ctx)
	defer tx.Rollback()
	if err := tx.Put([]byte("shipment/1"), []byte("packed")); err != nil {
		panic(err)
	}
	id := tx.ID() // With this, any process can learn the outcome, even if this one dies.
	if _, err := tx.Commit(); err != nil {
		panic(err)
	}

	outcome, err := db.TxnStatus(ctx, id)
	if err != nil {
		panic(err)
	}
	fmt.Println(outcome.State)
	// Output: committed
}

// exampleCluster starts one node in this process, on an in-memory disk.
func exampleCluster(ctx context.Context) (endpoints []string, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		panic(err)
	}
	endpoints = []string{listener.Addr().String()}
	node, err := server.Start(server.Config{
		FS: vfs.NewMem(), Dir: "/store", Listener: listener, Join: endpoints, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		panic(err)
	}
	if _, err := waybill.Init(ctx, endpoints); err != nil {
		panic(err)
	}
	return endpoints, func() { node.Close() }
}

func exampleDB(ctx context.Context) (db *waybill.DB, stop func()) {
	endpoints, stopCluster := exampleCluster(ctx)
	db, err := waybill.Open(ctx, endpoints)
	if err != nil {
		panic(err)
	}
	return db, func() {
		db.Close()
		stopCluster()
	}
}
