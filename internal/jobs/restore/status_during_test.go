package restore_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

// X7: a restore cannot bring the writes of a transaction that began after it had taken its keys.
func TestTransactionFromDuringARestoreHasAKnownOutcome(t *testing.T) {
	c := seeded(t, 1)
	end := c.backUp().End
	c.Restart(0) // Its disk may have gone back, so the backup may have commits that it does not know.
	reading := c.gate(1, func(call blobtest.Call) bool {
		if call.Op != blobtest.OpGetRange {
			return false // After a restart, a write waits for the look for a fence, which may be this very call.
		}
		_, err := c.db.Put(t.Context(), []byte("k/000"), nil)
		return errors.Is(err, waybill.ErrSpanBusy)
	})
	job, err := c.db.StartRestore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: end, Span: new(waybill.Prefix("k/")), ReplaceSpan: true})
	require.NoError(t, err)
	reading.await(t)
	tx := c.db.Begin(t.Context())
	require.NoError(t, tx.Put([]byte("k/000"), nil))
	id := tx.ID()
	tx.Rollback() // as if its commit had been lost on the way
	c.blobs.SetFault(nil)
	reading.open()
	c.awaitState(job, waybill.JobSucceeded)

	outcome, err := c.db.TxnStatus(t.Context(), id)
	require.NoError(t, err)
	require.Equal(t, waybill.TxnAborted, outcome.State)
}
