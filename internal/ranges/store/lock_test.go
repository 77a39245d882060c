package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill/api/wire"
	. "github.com/tallowmere/waybill/internal/ranges/store/storetest"
	"github.com/tallowmere/waybill/internal/ranges/txn"
)

func TestLockOutlastsASlowCommitAcrossRangesButNotALostOne(t *testing.T) {
	Run(t, 3, func(c *Cluster) {
		c.Split("k")
		lock := func(owner uint64) *wire.Request {
			req := Get("a", 0)
			req.Get.LockOwner = owner
			return req
		}
		read := c.Must(lock(1))
		require.True(t, (<-c.Start(1, Commit(&wire.Txn{
			ReadTimestamp: read.Timestamp, Reads: []*wire.Span{{Start: Key("a")}}, LockOwner: 1,
			Writes: []*wire.Write{{Key: Key("a")}, {Key: Key("z")}},
		}))).CrossesRanges)
		began := time.Now()
		c.Must(lock(2))
		require.Greater(t, time.Since(began), 4*txn.LockTime)
		require.Less(t, time.Since(began), time.Second)
	})
}
