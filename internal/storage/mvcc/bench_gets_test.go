//go:build unix

package mvcc

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tallowmere/waybill/internal/base/span"
)

// BenchmarkColdReads times reads as a node meets them: other work has had the core's caches since the last. It prints medians,
// which a busy machine disturbs little. Run it with -benchtime 1x.
func BenchmarkColdReads(b *testing.B) {
	const rounds, hotShipments, batchKeys = 8000, 3000, 14
	l := newLedger(b)
	l.load(b)
	for range *posts {
		l.post(b)
	}
	must(b, l.batch.Commit())
	must(b, l.Settle())
	otherWork := make([]byte, 6<<20)
	cold := func(name string, prepare, op func()) {
		took := make([]time.Duration, rounds)
		for range 20 * rounds {
			prepare()
			op()
		}
		for i := range took {
			for line := range slices.Chunk(otherWork, 64) {
				line[0]++
			}
			prepare()
			start := time.Now()
			op()
			took[i] = time.Since(start)
		}
		slices.Sort(took)
		fmt.Printf("%-32s %v\n", name, took[rounds/2])
	}
	keys, value := make([][]byte, batchKeys), make([]byte, 0, 256)
	choose := func() {
		for i := range keys {
			shipment := l.rand.IntN(hotShipments)
			if i%4 == 0 {
				shipment = l.rand.IntN(*shipments)
			}
			keys[i] = shipmentKey(keys[i][:0], shipment, "/h")
		}
	}
	get := func() {
		l.Prefetch(keys)
		for _, key := range keys {
			if _, ok := l.Peek(key, value, l.now, loaded); !ok {
				_, err := l.Get(key, l.now, loaded)
				must(b, err)
			}
		}
	}
	cold("14 gets, of which 4 miss", choose, get)
	keys = keys[:1]
	cold("one get that misses", choose, get)
	var events span.Span
	cold("timeline", func() { events = span.Prefix(shipmentKey(nil, l.skewed(), "/e/")) }, func() {
		_, err := l.Scan(events, ScanOptions{At: l.now, Limit: 5, Reverse: true, Outcomes: loaded})
		must(b, err)
	})
}
