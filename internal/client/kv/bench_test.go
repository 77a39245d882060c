package kv_test

import (
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// The nodes run in the benchmark's process on in-memory disks, so allocations include theirs.
func benchDB(b *testing.B, nodes int) *waybill.DB {
	db, err := waybill.Open(b.Context(), servertest.Start(b, nodes).Endpoints())
	require.NoError(b, err)
	b.Cleanup(func() { db.Close() })
	_, err = db.Put(b.Context(), []byte("n"), []byte("0"))
	require.NoError(b, err)
	return db
}

func BenchmarkGet(b *testing.B) {
	db := benchDB(b, 1)
	b.ReportAllocs()
	b.SetParallelism(64)
	b.ResetTimer()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if _, err := db.Get(b.Context(), []byte("n")); err != nil {
				b.Error(err)
			}
		}
	})
}

// BenchmarkHotKey increments one key from many goroutines, in each of the three ways.
func BenchmarkHotKey(b *testing.B) {
	db := benchDB(b, 3)
	for _, way := range []string{"Get", "GetForUpdate", "Add"} {
		b.Run(way, func(b *testing.B) {
			var runs atomic.Int64
			increment := func(tx *waybill.Tx) error {
				runs.Add(1)
				if way == "Get" {
					return add(tx, tx.Get, "n", 1)
				}
				return add(tx, tx.GetForUpdate, "n", 1)
			}
			b.SetParallelism(4)
			b.RunParallel(func(pb *testing.PB) {
				for err := error(nil); pb.Next(); {
					if way == "Add" {
						runs.Add(1)
						_, err = db.Exec(b.Context(), waybill.NewTxn().Add([]byte("n"), 1))
					} else {
						_, err = db.Update(b.Context(), increment)
					}
					if err != nil {
						b.Error(err)
					}
				}
			})
			b.ReportMetric(float64(runs.Load())/float64(b.N), "runs/op")
		})
	}
}

// BenchmarkFreshScan compares a scan of the present with one at a given timestamp, a row to a range.
func BenchmarkFreshScan(b *testing.B) {
	db, ctx := benchDB(b, 3), b.Context()
	var last waybill.Timestamp
	for i := range 64 {
		key := []byte(strconv.Itoa(100 + i))
		require.NoError(b, db.Split(ctx, key))
		at, err := db.Put(ctx, key, nil)
		require.NoError(b, err)
		last = max(last, at)
	}
	for _, ranges := range []int{1, 4, 64} {
		for _, at := range []waybill.Timestamp{0, last} {
			b.Run("ranges="+strconv.Itoa(ranges)+"/present="+strconv.FormatBool(at == 0), func(b *testing.B) {
				for b.Loop() {
					require.NoError(b, scanError(db.AsOf(at).Scan(ctx, waybill.Between("100", strconv.Itoa(100+ranges)))))
				}
			})
		}
	}
}
