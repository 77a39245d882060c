package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/programs/workload/driver"
	"github.com/tallowmere/waybill/internal/programs/workload/loadgen"
)

const (
	loneRows   = 100_000
	loneRanges = 12
	manyKeys   = 100
	warmUpGets = 2000
)

// call is one kind of request.
type call struct {
	name string
	do   func() error
}

// lone repeats each kind of call, one at a time, on an otherwise idle cluster. The plain gRPC calls
// all go to one node, which passes two in three on.
func (b *bench) lone(ctx context.Context) error {
	w, err := b.StartWaybill(ctx, false)
	if err != nil {
		return err
	}
	defer w.Close()
	b.rows = loneRows
	var bounds [][]byte
	for i := range loneRanges + 1 {
		bounds = append(bounds, bulkKey(bulkPrefix, i*b.rows/loneRanges))
	}
	if err := driver.Split(ctx, w.DB, bounds); err != nil {
		return err
	}
	if err := loadRows(ctx, w.Store(), slices.Collect(b.bulkRows(bulkPrefix))); err != nil {
		return err
	}
	endpoint := w.Cluster.Endpoints()[0]
	conn, err := grpc.NewClient(endpoint, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return err
	}
	defer conn.Close()
	// The first read into each huge page of a node's cache waits milliseconds for the kernel to clear it.
	for range warmUpGets {
		if _, err := w.DB.Get(ctx, b.anyKey()); err != nil {
			return err
		}
	}
	calls := slices.Concat(b.goCalls(ctx, w.DB), b.grpcCalls(ctx, api.NewKVClient(conn)), b.commandCalls(ctx, endpoint))
	for _, c := range calls {
		var took loadgen.Latencies
		for began := time.Now(); time.Since(began) < b.duration/time.Duration(len(calls)); {
			started := time.Now()
			if err := c.do(); err != nil {
				return fmt.Errorf("%s: %w", c.name, err)
			}
			took = append(took, time.Since(started))
		}
		reportLatencies(c.name, took)
	}
	return nil
}

func (b *bench) anyKey() []byte { return bulkKey(bulkPrefix, rand.IntN(b.rows)) }

func (b *bench) anyValue() []byte {
	return bulkValue(rand.New(rand.NewPCG(b.seed, rand.Uint64())), valueBytes)
}

func errorOf[T any](_ T, err error) error { return err }

func (b *bench) goCalls(ctx context.Context, db *waybill.DB) []call {
	var large []byte
	for len(large) < waybill.MaxValueBytes {
		large = append(large, b.anyValue()...)
	}
	return []call{
		{"go-get", func() error { return errorOf(db.Get(ctx, b.anyKey())) }},
		{"go-put", func() error { return errorOf(db.Put(ctx, b.anyKey(), b.anyValue())) }},
		{"go-add", func() error {
			return errorOf(db.Exec(ctx, waybill.NewTxn().Add(bulkKey("count/", rand.IntN(b.rows)), 1)))
		}},
		{"go-get-100-keys", func() error {
			keys := make([][]byte, manyKeys)
			for i := range keys {
				keys[i] = b.anyKey()
			}
			return errorOf(db.GetMany(ctx, keys))
		}},
		{"go-scan-100000-rows", func() (err error) {
			rows := 0
			for _, err = range db.Scan(ctx, waybill.Prefix(bulkPrefix)) {
				rows++
			}
			if rows != b.rows {
				return errors.Join(fmt.Errorf("got %d rows of %d", rows, b.rows), err)
			}
			return err
		}},
		{"go-put-1MiB", func() error { return errorOf(db.Put(ctx, []byte("large"), large)) }},
		{"go-get-1MiB", func() error { return errorOf(db.Get(ctx, []byte("large"))) }},
	}
}

func (b *bench) grpcCalls(ctx context.Context, kv api.KVClient) []call {
	return []call{
		{"grpc-get", func() error { return errorOf(kv.Get(ctx, &api.GetRequest{Key: b.anyKey()})) }},
		{"grpc-put", func() error {
			return errorOf(kv.Txn(ctx, &api.TxnRequest{Writes: []*api.TxnRequest_Write{{Key: b.anyKey(), Value: b.anyValue()}}}))
		}},
	}
}

func (b *bench) commandCalls(ctx context.Context, endpoint string) []call {
	run := func(args ...string) error {
		output, err := exec.CommandContext(ctx, b.Waybill, append([]string{"--endpoints", endpoint}, args...)...).CombinedOutput()
		if err != nil {
			return fmt.Errorf("%w: %s", err, output)
		}
		return nil
	}
	return []call{
		{"command-get", func() error { return run("get", string(b.anyKey())) }},
		{"command-put", func() error { return run("put", "--", string(b.anyKey()), string(b.anyValue())) }},
	}
}
