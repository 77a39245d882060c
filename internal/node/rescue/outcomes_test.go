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

// X1, I12: the survivor has no version after the read, but neither has it the one that was read.
func TestRecoveredRangeTrustsNoEarlierRead(t *testing.T) {
	c := start(t, 3)
	c.put(key(0), "kept")
	c.Stop(0)
	c.put(key(0), "lost")
	tx := c.db.Begin(c.ctx)
	defer tx.Rollback()
	require.Equal(t, "lost", string(must(tx.Get(key(0)))))
	read := tx.ReadTimestamp()
	c.rescue(2, 3)

	require.NoError(t, tx.Put(key(0), []byte("made from the lost value")))
	_, err := tx.Commit()
	require.ErrorIs(t, err, waybill.ErrConflict)
	for _, dryRun := range []bool{true, false} {
		_, err = c.db.ImportRows(c.ctx, func(yield func(waybill.Row, error) bool) { yield(waybill.Row{Key: key(0)}, nil) },
			waybill.ImportOptions{OnExisting: waybill.ReplaceExisting, UnchangedSince: read, DryRun: dryRun})
		require.ErrorIs(t, err, waybill.ErrNotCovered)
	}
	require.Equal(t, "kept", string(must(c.db.Get(c.ctx, key(0)))))
}
