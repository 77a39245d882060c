// The race detector is slow over these 48 MiB.
//go:build !race

package store_test

import (
	"crypto/rand"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/rows"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// The engine takes none of the tables, so all that the store reads from its log stays in memory.
func TestRestartedStoreHoldsLittleOfAnImportsBacklogInMemory(t *testing.T) {
	const ranges, rowBytes = 48, 1 << 20
	Run(t, 3, func(c *Cluster) {
		step := func(i int, step wire.ImportStep_Step, block []byte) {
			c.Must(&wire.Request{Key: Key(laggingKey(i)), End: Key(laggingKey(i) + "z"),
				ImportStep: &wire.ImportStep{Import: importID, Step: step, OnExisting: wire.ImportStep_REPLACE, Block: block}})
		}
		for i := range ranges {
			c.Split(laggingKey(i))
			c.Transfer(laggingKey(i), 1)
		}
		putBack := c.CopyEngine(3)
		c.StallEngine(3, true)
		defer c.StallEngine(3, false)
		value := make([]byte, rowBytes)
		_, _ = rand.Read(value)
		for i := range ranges {
			step(i, wire.ImportStep_BEGIN, nil)
			// The table spans a buffered row, and so waits for a flush.
			step(i, wire.ImportStep_INGEST, rows.Append(nil, rows.Entry{Key: Key(laggingKey(i) + "b")}))
			block := rows.Append(nil, rows.Entry{Key: Key(laggingKey(i) + "a"), Value: value})
			step(i, wire.ImportStep_INGEST, rows.Append(block, rows.Entry{Key: Key(laggingKey(i) + "c")}))
		}
		time.Sleep(time.Second)
		c.StallEngine(3, false)
		c.Crash(3)
		putBack()
		c.Cut(3, true)
		c.Restart(3)
		before := c.Log(3).BytesRead()
		c.StallEngine(3, true)
		c.Cut(3, false)
		time.Sleep(10 * time.Second)
		require.Less(c.T, c.Log(3).BytesRead()-before, uint64(ranges*rowBytes/2), "bytes that wait in memory")

		c.StallEngine(3, false)
		for i := range ranges {
			c.Transfer(laggingKey(i), 3) // It serves only once it has applied all that waited.
			c.Must(Put(laggingKey(i)+"z", "v"))
		}
	})
}
