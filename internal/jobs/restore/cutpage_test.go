package restore_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/cores"
)

// I10. A client cuts a scan's first page at 1,000 rows, and a busy node its later ones at 256 to 4,096.
func TestScanWhosePageIsCutJustBeforeARestoreDoesNotPassOverItsRows(t *testing.T) {
	t.Parallel()
	for _, before := range []int{1000, 1000 + 4096} {
		c := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open))
		c.write(state{"a": "old"})
		c.backUp()
		c.write(numbered("b/", before-1, 1, "v"))
		c.write(state{"z": "v"})
		_, reading := c.stalledRestore()
		// The node's pages grow to their full size while its cores stay idle.
		for range 5 {
			require.NoError(t, endOf(c.db.Scan(t.Context(), waybill.Prefix("b/"))))
			time.Sleep(cores.IdlePeriod)
		}
		require.ErrorIs(t, endOf(c.db.Scan(t.Context(), waybill.Span{})), waybill.ErrSpanBusy, before)
		reading.open()
	}
}

// I10. The holder cannot tell who has set a long page's limit, so this stands for a cut anywhere.
func TestScanWhosePageIsCutJustBeforeARestoreByItsLimitIsCheckedWhole(t *testing.T) {
	t.Parallel()
	const before = 1000 + 10
	c := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open))
	c.write(state{"a": "old"})
	c.backUp()
	c.write(numbered("b/", before-1, 1, "v"))
	c.write(state{"z": "v"})
	_, reading := c.stalledRestore()
	defer reading.open()
	require.ErrorIs(t, endOf(c.db.Scan(t.Context(), waybill.Span{}, waybill.Limit(before))), waybill.ErrSpanBusy)
}
