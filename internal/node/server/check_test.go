package server_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/node/server"
)

func TestAReplicaThatDiffersIsFoundNamedAndRepaired(t *testing.T) {
	c := start(t, 3, func(cfg *server.Config) { cfg.Limits.PageBytes = 64 })
	c.awaitHealthy()
	require.NoError(t, c.db.Split(c.ctx, rowKey(100)))
	var written waybill.Timestamp
	for i := range 200 {
		at, err := c.db.Put(c.ctx, rowKey(i), make([]byte, 100))
		require.NoError(t, err)
		if i == 150 {
			written = at
		}
	}
	check := func(s waybill.Span, repair bool) waybill.CheckReport {
		report, err := c.db.CheckRanges(c.ctx, s, waybill.CheckOptions{Repair: repair})
		require.NoError(t, err)
		return report
	}
	require.Equal(t, waybill.CheckReport{Ranges: 2, Versions: 200}, check(waybill.Prefix([]byte("row/")), false))

	require.NoError(t, c.db.TransferLease(c.ctx, rowKey(150), 2))
	require.NoError(t, c.Node(1).Overwrite(rowKey(150), uint64(written), []byte("wrong")))
	_, err := c.db.SetSetting(c.ctx, "check_every", "10s")
	require.NoError(t, err)
	c.awaitProblem("Node 2's replica of range")
	_, err = c.db.SetSetting(c.ctx, "check_every", "default")
	require.NoError(t, err)

	eventually(t, func(t *assert.CollectT) {
		value, err := c.db.Get(c.ctx, rowKey(150))
		require.NoError(t, err)
		require.Len(t, value, 100, "the finding takes the lease from the odd replica")
	})

	require.Empty(t, check(waybill.Between(rowKey(0), rowKey(150)), false).Differences)
	c.awaitProblem("Node 2's replica of range")
	found := check(waybill.Span{}, true).Differences
	require.Len(t, found, 1)
	require.Equal(t, waybill.Difference{Range: found[0].Range, OddNodes: []int{2}, Repaired: true}, found[0])
	c.awaitHealthy()
	eventually(t, func(t *assert.CollectT) { require.NoError(t, c.db.TransferLease(c.ctx, rowKey(150), 2)) })
	value, err := c.db.Get(c.ctx, rowKey(150))
	require.NoError(t, err)
	require.Len(t, value, 100)
}

func TestOnlyAStandingMajorityKeepsALeaseFromAReplica(t *testing.T) {
	c := start(t, 3)
	c.awaitHealthy()
	written, err := c.db.Put(c.ctx, []byte(key), []byte("a"))
	require.NoError(t, err)
	compare := func(differences int, values ...string) {
		for i, value := range values {
			require.NoError(t, c.Node(i).Overwrite([]byte(key), uint64(written), []byte(value)))
		}
		report, err := c.db.CheckRanges(c.ctx, waybill.Span{}, waybill.CheckOptions{})
		require.NoError(t, err)
		require.Len(t, report.Differences, differences)
	}
	servedByNode2 := func(t *assert.CollectT) {
		require.NoError(t, c.db.TransferLease(c.ctx, []byte(key), 2))
		value, err := c.db.Get(c.ctx, []byte(key))
		require.NoError(t, err)
		require.Equal(t, "b", string(value))
	}
	compare(0) // All have then applied the write.
	compare(1, "a", "b", "c")
	eventually(t, servedByNode2)

	compare(1, "a", "b", "a")
	eventually(t, func(t *assert.CollectT) {
		require.ErrorContains(t, c.db.TransferLease(c.ctx, []byte(key), 2), "differs from the others")
	})

	compare(0, "b", "b", "b")
	eventually(t, servedByNode2)
}
