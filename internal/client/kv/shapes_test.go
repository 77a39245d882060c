package kv_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

const shapeRows, shapeRanges = 100_000, 25

func shapeKey(i int) []byte { return fmt.Appendf(nil, "r%06d", i%shapeRows) }

// loadedDB returns three nodes in the benchmark's process, with their usual caches, and 256-byte rows.
func loadedDB(b *testing.B) *waybill.DB {
	ctx, nodes := b.Context(), servertest.Start(b, 3, func(cfg *server.Config) { cfg.Limits.CacheBytes, cfg.Limits.MemTableBytes = 0, 0 })
	db, err := waybill.Open(ctx, nodes.Endpoints())
	require.NoError(b, err)
	b.Cleanup(func() { db.Close() })
	for first := 0; first < shapeRows; first += shapeRows / shapeRanges {
		require.NoError(b, db.Split(ctx, shapeKey(first)))
		require.NoError(b, db.TransferLease(ctx, shapeKey(first), 1+first%3))
		_, err := db.Update(ctx, func(tx *waybill.Tx) (err error) {
			for i := first; i < first+shapeRows/shapeRanges && err == nil; i++ {
				err = tx.Put(shapeKey(i), make([]byte, 256))
			}
			return err
		})
		require.NoError(b, err)
	}
	return db
}

// BenchmarkShapes times each kind of call, from callers that each wait for their answer.
func BenchmarkShapes(b *testing.B) {
	db, ctx := loadedDB(b), b.Context()
	shape := func(name string, call func(i int) error, callers ...int) {
		for _, n := range callers {
			b.Run(fmt.Sprint(name, "/callers=", n), func(b *testing.B) { share(b, n, call) })
		}
	}
	const stride = 7919 // scatters the keys
	shape("Get", func(i int) error { _, err := db.Get(ctx, shapeKey(i*stride)); return err }, 1, 16, 64, 1024)
	shape("GetMany1000", func(i int) error {
		keys := make([][]byte, 1000)
		for k := range keys {
			keys[k] = shapeKey((i + k) * stride)
		}
		_, err := db.GetMany(ctx, keys)
		return err
	}, 1)
	shape("ScanAll", func(int) error { return scanError(db.Scan(ctx, waybill.Prefix("r"))) }, 1)
	small, large := make([]byte, 256), make([]byte, 1<<20)
	shape("Put", func(i int) error { _, err := db.Put(ctx, shapeKey(i*stride), small); return err }, 1, 16, 64, 1024)
	shape("PutMiB", func(i int) error { _, err := db.Put(ctx, shapeKey(i%2), large); return err }, 1)
	shape("GetMiB", func(int) error { _, err := db.Get(ctx, shapeKey(1)); return err }, 1)
}

// share makes b.N calls in all.
func share(b *testing.B, callers int, call func(i int) error) {
	var calls atomic.Int64
	var group sync.WaitGroup
	for range callers {
		group.Go(func() {
			for i := calls.Add(1); i <= int64(b.N); i = calls.Add(1) {
				if err := call(int(i)); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	group.Wait()
}
