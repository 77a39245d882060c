package restore_test

import (
	"bytes"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

func pay(id string) *waybill.Txn { return waybill.NewTxn().WithID(id).Add([]byte("paid"), 100) }

func (c *cluster) exec(txn *waybill.Txn) waybill.Result {
	result, err := c.db.Exec(c.t.Context(), txn)
	require.NoError(c.t, err)
	return result
}

func (c *cluster) status(id string) waybill.Outcome {
	outcome, err := c.db.TxnStatus(c.t.Context(), id)
	require.NoError(c.t, err)
	return outcome
}

func (c *cluster) restore(options waybill.RestoreOptions) waybill.Restored {
	result, err := c.db.Restore(c.t.Context(), chainURL, options)
	require.NoError(c.t, err)
	return result
}

func (c *cluster) requireUnknown(generated string) {
	_, err := c.db.TxnStatus(c.t.Context(), generated)
	require.ErrorIs(c.t, err, waybill.ErrTooOld)
	e, _ := errors.AsType[*waybill.Error](err)
	require.NotZero(c.t, e.Windows[0].Start)
}

// X6. The new cluster is the older of the two, as a standby would be.
func TestOwnIDsComeBackAsOfTheRestoredMoment(t *testing.T) {
	t.Parallel()
	blobs := blobtest.NewFaulty(blobtest.NewMemory().Open)
	standby, lost := start(t, 1, blobs), start(t, 3, blobs)
	var payments []waybill.Result
	for i := range 30 {
		payments = append(payments, lost.exec(pay(fmt.Sprint("invoice-", i))))
		if i%10 == 5 {
			lost.backUp()
		}
	}
	refused := waybill.NewTxn().WithID("refused").IfAbsent([]byte("paid")).Put([]byte("first"), nil)
	_, err := lost.db.Exec(t.Context(), refused)
	require.ErrorIs(t, err, waybill.ErrConditionFailed)
	generated := lost.exec(waybill.NewTxn().Put([]byte("g"), []byte("1"))).ID
	lost.backUp()
	_, err = lost.db.CompactBackup(t.Context(), chainURL)
	require.NoError(t, err)

	standby.requireUnknown(generated)
	const last = 19
	restored := standby.restore(waybill.RestoreOptions{AsOf: payments[last].Timestamp})
	standby.requireFingerprint(restored, "")
	standby.requireUnknown(generated)
	for i, first := range payments {
		if i > last {
			require.Equal(t, waybill.Outcome{State: waybill.TxnNotCommitted}, standby.status(first.ID))
			standby.exec(pay(first.ID))
		} else {
			require.Equal(t, waybill.Outcome{State: waybill.TxnCommitted, Timestamp: first.Timestamp}, standby.status(first.ID))
			require.Equal(t, first, standby.exec(pay(first.ID)))
		}
	}
	require.Equal(t, state{"paid": "3000"}, standby.scan(""))
	_, err = standby.db.Exec(t.Context(), waybill.NewTxn().WithID(payments[0].ID).Delete([]byte("paid")))
	require.ErrorIs(t, err, waybill.ErrIDReused)

	// In place, the outcomes since the restored moment go with their writes.
	lost.write(state{"paid": "", "g": ""})
	lost.restore(waybill.RestoreOptions{AsOf: payments[last].Timestamp})
	require.Equal(t, waybill.TxnNotCommitted, lost.status("refused").State)
	for _, first := range payments {
		lost.exec(pay(first.ID))
	}
	require.Equal(t, state{"paid": "3000"}, lost.scan(""))
}

// X7, which also passes from a cluster to its own backups.
func TestPartialRestoreSaysFromWhenItKnows(t *testing.T) {
	t.Parallel()
	blobs := blobtest.NewFaulty(blobtest.NewMemory().Open)
	lost, partial, third := start(t, 1, blobs), start(t, 1, blobs), start(t, 1, blobs)
	lost.exec(pay("invoice"))
	generated := lost.exec(waybill.NewTxn().Put([]byte("outside"), nil)).ID
	link := lost.backUp()

	lost.restored(chainURL, link.End)
	require.Equal(t, waybill.Outcome{State: waybill.TxnNotCommitted}, lost.status("unused"), "a cluster's own backup takes nothing from it")

	partial.restore(waybill.RestoreOptions{AsOf: link.End, Span: new(waybill.Prefix("p"))})
	unknown := waybill.Outcome{State: waybill.TxnUnknown, KnownSince: link.End}
	require.Equal(t, unknown, partial.status("invoice"))
	partial.requireUnknown(generated)

	const nextURL = chainURL + "-next"
	_, err := partial.db.Backup(t.Context(), nextURL, waybill.BackupOptions{})
	require.NoError(t, err)
	_, err = third.db.Restore(t.Context(), nextURL, waybill.RestoreOptions{AsOf: waybill.Latest})
	require.NoError(t, err)
	require.Equal(t, unknown, third.status("invoice"))
}

func TestLargestOutcomeIsBackedUp(t *testing.T) {
	t.Parallel()
	blobs := blobtest.NewFaulty(blobtest.NewMemory().Open)
	lost, next := start(t, 1, blobs), start(t, 1, blobs)
	read := waybill.NewTxn().WithID("read")
	for i := range waybill.MaxTxnBytes / waybill.MaxValueBytes {
		key := []byte{'a' + byte(i)}
		lost.exec(waybill.NewTxn().Put(key, bytes.Repeat(key, waybill.MaxValueBytes-2)))
		read.Get(key)
	}
	first := lost.exec(read)
	next.restore(waybill.RestoreOptions{AsOf: lost.backUp().End})
	require.Equal(t, first.Timestamp, next.exec(read).Timestamp)
}

// Clients that could not be kept away repeat their payments all through the restore and its commit.
func TestRepeatsDuringARestoreApplyNothing(t *testing.T) {
	t.Parallel()
	blobs := blobtest.NewFaulty(blobtest.NewMemory().Open)
	lost, next := start(t, 1, blobs), start(t, 3, blobs)
	var payments []waybill.Result
	for i := range 16 {
		payments = append(payments, lost.exec(pay(fmt.Sprint("invoice-", i))))
	}
	lost.backUp()
	reserved := func() bool {
		_, err := next.db.Delete(t.Context(), []byte("probe"))
		return errors.Is(err, waybill.ErrSpanBusy)
	}
	reading := next.gate(1, func(call blobtest.Call) bool { return call.Op == blobtest.OpGetRange && reserved() })
	job, err := next.db.StartRestore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest})
	require.NoError(t, err)
	require.Eventually(t, func() bool { return next.status(payments[0].ID).State == waybill.TxnUnknown }, time.Minute, time.Millisecond)

	var clients errgroup.Group
	for _, first := range payments {
		clients.Go(func() error {
			for {
				again, err := next.db.Exec(t.Context(), pay(first.ID))
				if !errors.Is(err, waybill.ErrSpanBusy) {
					assert.Equal(t, first, again)
					return err
				}
			}
		})
	}
	reading.open()
	_, err = next.db.WaitRestore(t.Context(), job, nil)
	require.NoError(t, errors.Join(err, clients.Wait()))
	require.Equal(t, state{"paid": "1600"}, next.scan(""))
}
