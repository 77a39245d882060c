package server_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// On a smallDisk, new data leaves 192 MiB, and deletions 128.
const fullMiB, exhaustedMiB = 190, 120

// manyRows have 6 MB of keys.
const manyRows = 6000

var longKeys = waybill.Prefix([]byte("long/"))

func longKey(i int) []byte { return fmt.Appendf(nil, "long/%01000d", i) }

// withManyRows returns a cluster whose last node has so many MiB left, and a time before its rows.
func withManyRows(t *testing.T, nodes int, left uint64) (cluster, waybill.Timestamp) {
	t.Parallel()
	free := make([]atomic.Uint64, nodes)
	started := 0
	c := connect(t, servertest.Start(t, nodes, func(cfg *server.Config) {
		free[started].Store(900)
		cfg.FS = smallDisk{cfg.FS, &free[started]}
		started++
	}))
	c.awaitHealthy()
	before, err := c.db.Put(c.ctx, []byte(key), nil)
	require.NoError(t, err)
	_, err = c.db.ImportRows(c.ctx, func(yield func(waybill.Row, error) bool) {
		for i := 0; i < manyRows && yield(waybill.Row{Key: longKey(i)}, nil); {
			i++
		}
	}, waybill.ImportOptions{})
	require.NoError(t, err)
	free[nodes-1].Store(left)
	eventually(t, func(t *assert.CollectT) {
		for i := range nodes {
			require.True(t, c.Node(i).KnowsOfAFullDisk())
		}
	})
	return c, before
}

func (c cluster) requireLongKeys(want int) {
	c.t.Helper()
	sum, err := c.db.Fingerprint(c.ctx, longKeys)
	require.NoError(c.t, err)
	require.EqualValues(c.t, want, sum.Rows)
}

var bulkDeletions = map[string]func(c cluster, before waybill.Timestamp) error{
	"purge": func(c cluster, _ waybill.Timestamp) error {
		_, err := c.db.Purge(c.ctx, longKeys, waybill.PurgeOptions{})
		return err
	},
	"revert": func(c cluster, before waybill.Timestamp) error {
		_, err := c.db.Revert(c.ctx, longKeys, before)
		return err
	},
}

func TestBulkDeletionsGoOnBesideAFullDisk(t *testing.T) {
	for name, deleteAll := range bulkDeletions {
		t.Run(name, func(t *testing.T) {
			c, before := withManyRows(t, 1, fullMiB)
			require.NoError(t, deleteAll(c, before))
			c.requireLongKeys(0)
		})
	}
}

func TestBulkDeletionsStopShortOfADisksEnd(t *testing.T) {
	for name, deleteAll := range bulkDeletions {
		t.Run(name, func(t *testing.T) {
			c, before := withManyRows(t, 2, exhaustedMiB)
			require.ErrorIs(t, deleteAll(c, before), waybill.ErrDiskFull)
			c.requireLongKeys(manyRows)
			_, err := c.db.Delete(c.ctx, longKey(0))
			require.NoError(t, err, "a job leaves some room for transactions")
		})
	}
}

func manyGets() *waybill.Txn {
	txn := waybill.NewTxn()
	for range 600 {
		txn.Get(longKey(0))
	}
	return txn
}

func TestTransactionsStopShortOfADisksEnd(t *testing.T) {
	for name, txn := range map[string]func(round int) *waybill.Txn{
		"deletes": func(round int) *waybill.Txn {
			txn := waybill.NewTxn()
			for i := range 500 {
				txn.Delete(longKey(500*round + i))
			}
			return txn
		},
		"outcomes": func(round int) *waybill.Txn {
			return manyGets().WithID(fmt.Sprint("own-", round))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := withManyRows(t, 1, exhaustedMiB)
			_, err := c.db.Exec(c.ctx, txn(0))
			require.NoError(t, err)
			for round := 1; round < 20 && err == nil; round++ {
				_, err = c.db.Exec(c.ctx, txn(round))
			}
			require.ErrorIs(t, err, waybill.ErrDiskFull)
			_, err = c.db.Exec(c.ctx, txn(0).WithID("own-0"))
			require.Equal(t, name == "outcomes", err == nil, "only a repeat stores nothing")
			_, err = c.db.Get(c.ctx, longKey(manyRows-1))
			require.NoError(t, err)
			_, err = c.db.SetSetting(c.ctx, "history", "1h")
			require.NoError(t, err)
		})
	}
}
