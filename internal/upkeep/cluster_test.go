package upkeep_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/keys"
	"github.com/tallowmere/waybill/internal/kv"
	"github.com/tallowmere/waybill/internal/server"
	"github.com/tallowmere/waybill/internal/server/servertest"
)

// eventually waits until check accepts the replicas and leases that each store has of users' ranges.
func eventually(t *testing.T, db *kv.DB, check func(c *assert.CollectT, replicas, leases map[wire.StoreID]int)) {
	t.Helper()
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		replicas, leases := map[wire.StoreID]int{}, map[wire.StoreID]int{}
		for key := keys.Users.Start; keys.Users.Contains(key); {
			resp, err := db.Router().Do(t.Context(), &wire.Request{Key: key, Describe: &wire.Describe{}})
			require.NoError(c, err)
			route := resp.Routes[0]
			require.Len(c, route.Range.Replicas, 3)
			for _, r := range route.Range.Replicas {
				replicas[r.Store]++
			}
			leases[route.Holder]++
			key = route.Range.End
		}
		check(c, replicas, leases)
	}, 2*time.Minute, 100*time.Millisecond)
}

func TestDataSplitsSpreadsAndOutlivesANode(t *testing.T) {
	const rows = 60
	cluster := servertest.Start(t, 4, func(c *server.Config) {
		c.Limits.MemTableBytes, c.Limits.SplitBytes, c.Limits.DeadAfter = 64<<10, 64<<10, time.Second
	})
	db, source, value := cluster.KV(0), rand.NewChaCha8([32]byte{}), make([]byte, 16<<10)
	for i := range rows {
		_, _ = source.Read(value)
		_, err := db.Put(t.Context(), keys.User(fmt.Appendf(nil, "%03d", i)), value)
		require.NoError(t, err)
	}
	eventually(t, db, func(c *assert.CollectT, replicas, leases map[wire.StoreID]int) {
		assert.Len(c, leases, 4)
		for _, count := range replicas {
			assert.GreaterOrEqual(c, count, 5)
		}
	})

	cluster.Crash(3)
	eventually(t, db, func(c *assert.CollectT, replicas, _ map[wire.StoreID]int) { assert.Len(c, replicas, 3) })
	found := 0
	for _, err := range db.Scan(t.Context(), keys.Users, kv.ScanOptions{}) {
		require.NoError(t, err)
		found++
	}
	require.Equal(t, rows, found)
}
