package server_test

import (
	"testing"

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

	require.Empty(t, check(waybill.Between(rowKey(0), rowKey(150)), false).Differences)
	c.awaitProblem("Node 2's replica of range")
	found := check(waybill.Span{}, true).Differences
	require.Len(t, found, 1)
	require.Equal(t, waybill.Difference{Range: found[0].Range, OddNodes: []int{2}, Repaired: true}, found[0])
	c.awaitHealthy()
	require.NoError(t, c.db.TransferLease(c.ctx, rowKey(150), 2))
	value, err := c.db.Get(c.ctx, rowKey(150))
	require.NoError(t, err)
	require.Len(t, value, 100)
}
