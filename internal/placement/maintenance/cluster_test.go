package maintenance_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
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
	t.Parallel()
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

func open(t *testing.T, nodes int, settings ...string) *waybill.DB {
	t.Parallel()
	db, err := waybill.Open(t.Context(), servertest.Start(t, nodes).Endpoints())
	require.NoError(t, err)
	t.Cleanup(func() { db.Close() })
	for pair := range slices.Chunk(settings, 2) {
		_, err := db.SetSetting(t.Context(), pair[0], pair[1])
		require.NoError(t, err)
	}
	return db
}

// bounds returns where the users' ranges start.
func bounds(t *testing.T, c require.TestingT, db *waybill.DB) (starts []string) {
	for r, err := range db.Ranges(t.Context(), waybill.Span{}) {
		require.NoError(c, err)
		starts = append(starts, string(r.Span.From))
	}
	return starts
}

func TestBusyRangeSplitsAndMergesAgainButNotAcrossASplitByHand(t *testing.T) {
	db := open(t, 4, "split_load", "20", "merge_after", "1s")
	require.NoError(t, db.Split(t.Context(), []byte("500")))
	for began := time.Now(); len(bounds(t, t, db)) < 6; {
		require.Less(t, time.Since(began), servertest.Patience)
		for range 50 {
			_, err := db.Put(t.Context(), fmt.Appendf(nil, "%03d", rand.IntN(1000)), nil)
			require.NoError(t, err)
		}
	}
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		assert.Equal(c, []string{"", "500"}, bounds(t, c, db))
	}, 2*servertest.Patience, 100*time.Millisecond)
}

// B8.
func TestOldVersionsGoOnceNoChainNeedsThem(t *testing.T) {
	t.Parallel()
	blobs, ctx := blobtest.NewMemory(), t.Context()
	cluster := servertest.Start(t, 1, func(c *server.Config) { c.Blobs = blobs.Open })
	db, err := waybill.Open(ctx, cluster.Endpoints())
	require.NoError(t, err)
	defer db.Close()
	put := func(key, value string) waybill.Timestamp {
		ts, err := db.Put(ctx, []byte(key), []byte(value))
		require.NoError(t, err)
		return ts
	}
	gone := func(key string, at waybill.Timestamp) func() bool {
		return func() bool {
			_, err := db.AsOf(at).Get(ctx, []byte(key))
			return errors.Is(err, waybill.ErrNotCovered)
		}
	}
	const url = "s3://bucket/chain"
	require.NoError(t, db.Split(ctx, []byte("b")))
	_, err = db.Backup(ctx, url, waybill.BackupOptions{Span: new(waybill.Prefix("b"))})
	require.NoError(t, err)
	first := put("b", "old")
	put("b", "new")
	later := put("a", "unprotected")
	_, err = db.SetSetting(ctx, "history", "2s")
	require.NoError(t, err)

	require.Eventually(t, gone("a", later), servertest.Patience, 50*time.Millisecond)
	servertest.Never(t, gone("b", first), 2*time.Second, 50*time.Millisecond)
	_, err = db.Backup(ctx, url, waybill.BackupOptions{Span: new(waybill.Prefix("b"))})
	require.NoError(t, err)
	require.Eventually(t, gone("b", first), servertest.Patience, 50*time.Millisecond)
	value, err := db.Get(ctx, []byte("b"))
	require.NoError(t, err)
	require.Equal(t, "new", string(value))
}
