package columns

import (
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/internal/base/rows"
)

// BenchmarkAdd has the rows and the fields of bench/warehouse.sh.
func BenchmarkAdd(b *testing.B) {
	all := make([]rows.Entry, 100_000)
	for i := range all {
		all[i] = rows.Entry{Key: fmt.Appendf(nil, "shipment/%010d", i), Timestamp: 1, Value: fmt.Appendf(nil,
			`{"id":%d,"customer":"customer-%d","kilos":%d,"price":%d.%02d,"seen":"%s","port":"port-%d","note":"%016x%016x"}`,
			i, rand.IntN(5000), rand.IntN(30000), rand.IntN(10000), rand.IntN(100),
			time.UnixMilli(1_800_000_000_000+int64(i)).UTC().Format(time.RFC3339Nano), rand.IntN(300), rand.Uint64(), rand.Uint64())}
	}
	for name, fields := range map[string]string{"plain": "", "four fields": "kilos:int,price:decimal(12,2),seen:timestamp,port:string"} {
		b.Run(name, func(b *testing.B) {
			layout, err := New(fields, false)
			require.NoError(b, err)
			file := layout.NewFile(io.Discard)
			b.ReportAllocs()
			for i := 0; b.Loop(); i++ {
				if err := file.Add(&all[i%len(all)]); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
