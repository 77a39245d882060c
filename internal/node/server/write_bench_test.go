package server_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// BenchmarkTransaction measures three nodes and a client together. A post reads a row, and writes it and a neighbour.
// A hand-over also writes in two other ranges.
func BenchmarkTransaction(b *testing.B) {
	const ranges, rowsPerRange, callers = 1500, 1000, 128
	db, err := waybill.Open(b.Context(), servertest.Start(b, 3).Endpoints())
	require.NoError(b, err)
	defer db.Close()
	key := func(i int) []byte { return fmt.Appendf(nil, "shipment/%08d", i) }
	anyKey := func() []byte { return key(rand.N(ranges * rowsPerRange)) }
	var bounds [][]byte
	for i := range ranges {
		bounds = append(bounds, key(i*rowsPerRange))
	}
	require.NoError(b, db.Split(b.Context(), bounds...))
	value := make([]byte, 256)

	for i, name := range []string{"post", "hand-over"} {
		transact := func(tx *waybill.Tx) error {
			header := anyKey()
			_, err := tx.GetForUpdate(header)
			if errors.Is(err, waybill.ErrNotFound) {
				err = nil
			}
			for range 2 * i {
				err = errors.Join(err, tx.Put(anyKey(), value[:32]))
			}
			return errors.Join(err, tx.Put(header, value), tx.Put(append(header, "/event"...), value[:128]))
		}
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			var begun atomic.Int64
			var group sync.WaitGroup
			before := cpuNanoseconds(b)
			for range callers {
				group.Go(func() {
					for begun.Add(1) <= int64(b.N) && !b.Failed() {
						if _, err := db.Update(b.Context(), transact); err != nil {
							b.Error(err)
						}
					}
				})
			}
			group.Wait()
			b.ReportMetric(float64(cpuNanoseconds(b)-before)/float64(b.N), "cpu-ns/op")
		})
	}
}

func cpuNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}
