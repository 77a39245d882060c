package store_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/rows"
	"github.com/tallowmere/waybill/internal/ranges/replica"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
)

// S6: the range was collected while it was empty, up to a later time than the backup's.
func TestStandbyKeepsHistoryFromBeforeItsOwnLastCollection(t *testing.T) {
	Run(t, 1, func(c *Cluster) {
		time.Sleep(time.Minute)
		c.Engine(1).CollectInCompactions(replica.Horizons)
		now := c.Must(Get("a", 0)).Timestamp
		full, first, second := now-3, now-2, now-1
		c.Must(&wire.Request{Key: keys.Users.Start, End: keys.Users.End, Collect: &wire.Collect{Oldest: now}})
		require.NoError(t, c.Engine(1).Flush())
		take := func(step wire.ImportStep_Step, until uint64, block []byte) {
			c.Must(&wire.Request{Key: keys.Users.Start, End: keys.Users.End, ImportStep: &wire.ImportStep{
				Import: 1, Created: now, Step: step, Timestamp: until, Block: block,
			}})
		}
		take(wire.ImportStep_FOLLOW, 0, nil)
		take(wire.ImportStep_COMPLETE, full, nil)

		// So many small tables are joined by a compaction, with no flush before it.
		const tables = 300
		key := func(i int) string { return fmt.Sprintf("k%03d", i) }
		for i := range tables {
			block := rows.Append(nil, rows.Entry{Key: Key(key(i)), Timestamp: second, Value: []byte(strings.Repeat("x", 2*c.Engine(1).SmallBytes()))})
			take(wire.ImportStep_MIRROR, second, rows.Append(block, rows.Entry{Key: Key(key(i)), Timestamp: first, Value: []byte("first")}))
		}
		take(wire.ImportStep_COMPLETE, first, nil) // No other time from while the range was empty can be read (S11).
		take(wire.ImportStep_COMPLETE, second, nil)
		require.NoError(t, c.Engine(1).Settle())
		require.Positive(t, c.Engine(1).Metrics().CompactedBytes)
		for i := range tables {
			require.Equal(t, "first", Value(c.Must(Get(key(i), first))), key(i))
		}
	})
}
