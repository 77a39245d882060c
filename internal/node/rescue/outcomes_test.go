package rescue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// X7: only the lost nodes had these commits, so their absence proves nothing.
func TestRecoveredRangeCallsNoLostCommitAborted(t *testing.T) {
	c := start(t, 3)
	c.put(key(0), "kept")
	c.Stop(0)
	generated := must(c.db.Exec(c.ctx, waybill.NewTxn().Put(key(1), nil)))
	own := must(c.db.Exec(c.ctx, waybill.NewTxn().WithID("invoice").Put(key(2), nil)))
	c.rescue(2, 3)

	_, err := c.db.TxnStatus(c.ctx, generated.ID)
	require.ErrorIs(t, err, waybill.ErrTooOld)
	outcome := must(c.db.TxnStatus(c.ctx, own.ID))
	require.Equal(t, waybill.TxnUnknown, outcome.State)
	require.Greater(t, outcome.KnownSince, own.Timestamp)
}
