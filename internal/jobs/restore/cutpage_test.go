package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

// I10. A client cuts a scan's first page at 1,000 rows, and a busy node its later ones at 4,096.
func TestScanWhosePageIsCutJustBeforeARestoreDoesNotPassOverItsRows(t *testing.T) {
	t.Parallel()
	for _, before := range []int{1000, 1000 + 4096} {
		c := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open))
		c.write(state{"a": "old"})
		c.backUp()
		c.write(numbered("b/", before-1, 1, "v"))
		c.write(state{"z": "v"})
		_, reading := c.stalledRestore()
		require.ErrorIs(t, endOf(c.db.Scan(t.Context(), waybill.Span{})), waybill.ErrSpanBusy, before)
		reading.open()
	}
}
