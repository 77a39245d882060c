package restore_test

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/client/kv"
)

// X6
func TestRepeatAfterSomeKeysCameFromABackupIsRefused(t *testing.T) {
	t.Parallel()
	blobs, some := blobtest.NewFaulty(blobtest.NewMemory().Open), new(waybill.Prefix("p"))
	lost := start(t, 1, blobs)
	backUp := func(keys *waybill.Span) {
		_, err := lost.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Span: keys})
		require.NoError(t, err)
	}
	first := lost.exec(pay("first"))
	backUp(some)
	lost.exec(pay("second"))
	backUp(some)
	requireRefusals := func(c *cluster) {
		for _, id := range []string{"first", "second"} {
			_, err := c.db.Exec(t.Context(), pay(id))
			require.ErrorIs(t, err, waybill.ErrTooOld)
			require.Equal(t, waybill.TxnUnknown, c.status(id).State)
		}
		c.exec(pay("new"))
		require.Equal(t, state{"paid": "300"}, c.scan(""))
	}

	restored := start(t, 1, blobs)
	restored.restore(waybill.RestoreOptions{AsOf: waybill.Latest})
	requireRefusals(restored)

	promoted := start(t, 1, blobs)
	_, err := promoted.db.StartStandby(t.Context(), chainURL)
	require.NoError(t, err)
	_, err = promoted.db.PromoteStandby(t.Context(), waybill.PromoteOptions{Mode: waybill.Drill})
	require.NoError(t, err)
	requireRefusals(promoted)

	// Once the chain has all keys, it has the whole outcomes.
	backUp(&waybill.Span{})
	whole, part := start(t, 1, blobs), start(t, 1, blobs)
	whole.restore(waybill.RestoreOptions{AsOf: waybill.Latest})
	require.Equal(t, first, whole.exec(pay("first")))
	part.restore(waybill.RestoreOptions{AsOf: waybill.Latest, Span: some})
	requireRefusals(part)
}

// X6
func TestRepeatIsRefusedAfterAClusterRestoredSomeKeysThatItHadLost(t *testing.T) {
	t.Parallel()
	c, some := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open)), new(waybill.Prefix("p"))
	kept := c.exec(pay("kept"))
	saved := c.coldCopy()
	c.exec(pay("lost"))
	_, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Span: some})
	require.NoError(t, err)
	c.putBack(saved)
	c.restore(waybill.RestoreOptions{AsOf: waybill.Latest, Span: some, ReplaceSpan: true})

	_, err = c.db.Exec(t.Context(), pay("lost"))
	require.ErrorIs(t, err, waybill.ErrTooOld, "the repeat has applied")
	require.Equal(t, kept, c.exec(pay("kept")))
	require.Equal(t, state{"paid": "200"}, c.scan(""))
}

// X6, B9
func TestRestoreThatGoesOnFromAnExpiredChainRefusesItsUsedIDs(t *testing.T) {
	t.Parallel()
	lost := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open))
	lost.exec(pay("first"))
	old := lost.backUp().End
	lost.write(state{"other": "row"})
	end, c := lost.backUpInFull().End, start(t, 3, lost.blobs)

	marking, expired := lost.gate(1, func(call blobtest.Call) bool {
		return (call.Op == blobtest.OpPut || call.Op == blobtest.OpPutIfAbsent) && call.Name == chain.ExpiredName(1)
	}), make(chan error)
	go func() {
		_, err := lost.db.ExpireBackup(t.Context(), chainURL, waybill.ExpireOptions{Before: end, Apply: true})
		expired <- err
	}()
	marking.await(t)
	reading := lost.gate(1, calls(blobtest.OpGetRange, "data/", false))
	id, err := c.db.StartRestore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: old, Span: new(waybill.Prefix("p"))})
	require.NoError(t, err)
	reading.await(t)
	marking.open()
	require.NoError(t, <-expired)
	c.crashOwner(id)
	reading.open()
	_, err = c.db.WaitRestore(t.Context(), id, nil)
	require.NoError(t, err)

	_, err = c.db.Exec(t.Context(), pay("first"))
	require.ErrorIs(t, err, waybill.ErrTooOld, "the repeat has applied")
	require.Equal(t, state{"paid": "100"}, c.scan(""))
}

func TestCancelledRestoreRefusesNoIDs(t *testing.T) {
	t.Parallel()
	blobs := blobtest.NewFaulty(blobtest.NewMemory().Open)
	lost, c := start(t, 1, blobs), start(t, 1, blobs)
	lost.exec(pay("first"))
	require.NoError(t, failureOf(lost.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Span: new(waybill.Prefix("p"))})))
	reading := c.gate(1, func(call blobtest.Call) bool {
		for _, err := range c.KV(0).Scan(t.Context(), keys.Txns, kv.ScanOptions{}) {
			return err == nil && call.Op == blobtest.OpGetRange
		}
		return false
	})
	id, err := c.db.StartRestore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest})
	require.NoError(t, err)
	reading.await(t)
	c.cancel(id)
	require.NoError(t, failureOf(c.db.Exec(t.Context(), pay("first"))), "the repeat is refused")
}

func TestCancelledRestoreLeavesTheRefusalsThatAnotherCountsOn(t *testing.T) {
	t.Parallel()
	blobs := blobtest.NewFaulty(blobtest.NewMemory().Open)
	lost, c := start(t, 1, blobs), start(t, 1, blobs)
	lost.exec(pay("first").Put([]byte("q"), []byte("v")))
	lost.backUp()
	var held atomic.Bool
	reading := c.gate(1, func(call blobtest.Call) bool {
		for _, err := range c.KV(0).Scan(t.Context(), keys.Txns, kv.ScanOptions{}) {
			return err == nil && call.Op == blobtest.OpGetRange && held.CompareAndSwap(false, true)
		}
		return false
	})
	id, err := c.db.StartRestore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest, Span: new(waybill.Prefix("q"))})
	require.NoError(t, err)
	reading.await(t)
	c.restore(waybill.RestoreOptions{AsOf: waybill.Latest, Span: new(waybill.Prefix("p"))})
	c.cancel(id)
	require.ErrorIs(t, failureOf(c.db.Exec(t.Context(), pay("first"))), waybill.ErrTooOld)
	require.Equal(t, state{"paid": "100"}, c.scan(""))
}

// X7
func TestRestoreOfLostHistoryDeniesNoCommitThatItBrings(t *testing.T) {
	t.Parallel()
	c, some := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open)), new(waybill.Prefix("p"))
	saved := c.coldCopy()
	lost := c.exec(waybill.NewTxn().Put([]byte("p"), nil))
	require.NoError(t, failureOf(c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Span: some})))
	c.putBack(saved)
	c.restore(waybill.RestoreOptions{AsOf: waybill.Latest, Span: some, ReplaceSpan: true})

	assert.ErrorIs(t, failureOf(c.db.TxnStatus(t.Context(), lost.ID)), waybill.ErrTooOld)
	assert.Equal(t, waybill.TxnUnknown, c.status("one that a link of the last release would lack").State)
}

// P4
func TestRestoreAfterARestartLeavesOutcomesKnown(t *testing.T) {
	c, some := seeded(t, 1), new(waybill.Prefix("k/"))
	require.NoError(t, failureOf(c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Span: some})))
	c.coldCopy()
	c.restore(waybill.RestoreOptions{AsOf: waybill.Latest, Span: some, ReplaceSpan: true})
	require.Equal(t, waybill.TxnNotCommitted, c.status("unused").State)
}

// P4
func TestRestoreFromAnOlderChainLeavesOutcomesKnown(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	c.write(state{"k/000": "later"})
	at := c.now("").at
	c.backUp()
	for range 2 {
		require.NoError(t, failureOf(c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true})))
	}
	c.coldCopy()
	c.restore(waybill.RestoreOptions{AsOf: at, Span: new(waybill.Prefix("k/00")), IntoPrefix: []byte("audit/")})
	require.Equal(t, waybill.TxnNotCommitted, c.status("unused").State)
}

// P4, bug 4273.
func TestRestoreBesideAFullBackupLeavesOutcomesKnown(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	at := c.now("").at
	c.backUp()
	c.coldCopy()
	// The restore writes its pin after it has listed the chains. The backup's own calls pass.
	var held atomic.Bool
	pinning := c.gate(1, func(call blobtest.Call) bool {
		return (call.Op == blobtest.OpPut || call.Op == blobtest.OpPutIfAbsent) && strings.Contains(call.Name, "pin") && held.CompareAndSwap(false, true)
	})
	job, err := c.db.StartRestore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: at, IntoPrefix: []byte("audit/")})
	require.NoError(t, err)
	pinning.await(t)
	require.NoError(t, failureOf(c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true})))
	pinning.open()
	require.NoError(t, failureOf(c.db.WaitRestore(t.Context(), job, nil)))
	require.Equal(t, waybill.TxnNotCommitted, c.status("unused").State)
}

// X7
func TestRestoreOfLostHistoryDeniesNoCommitThoughABackupCameFirst(t *testing.T) {
	t.Parallel()
	c, some := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open)), new(waybill.Prefix("p"))
	c.backUp()
	saved := c.copyDisks(0)
	lost := c.exec(waybill.NewTxn().Put([]byte("p"), nil))
	c.backUp()
	c.putBack(saved)
	c.backUp()
	c.restore(waybill.RestoreOptions{AsOf: lost.Timestamp, Span: some, ReplaceSpan: true})
	require.ErrorIs(t, failureOf(c.db.TxnStatus(t.Context(), lost.ID)), waybill.ErrTooOld)
}

// X7: a running store's disk says that it ran on for a moment.
func TestRestoreOfHistoryFromJustAfterACopyDeniesNoCommit(t *testing.T) {
	t.Parallel()
	c, some := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open)), new(waybill.Prefix("p"))
	saved := c.copyDisks(0)
	lost := c.exec(waybill.NewTxn().Put([]byte("p"), nil))
	require.NoError(t, failureOf(c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Span: some})))
	c.putBack(saved)
	c.restore(waybill.RestoreOptions{AsOf: waybill.Latest, Span: some, ReplaceSpan: true})
	require.ErrorIs(t, failureOf(c.db.TxnStatus(t.Context(), lost.ID)), waybill.ErrTooOld)
}

// P4
func TestRepeatOfARestoredCommitSucceedsThoughItsReadsAreOfALostTime(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewFaulty(blobtest.NewMemory().Open))
	saved := c.coldCopy()
	time.Sleep(3 * time.Second) // From then on, the ranges of the copy would take the time for their own.
	txn := (*waybill.Txn)(&api.TxnRequest{
		Id: "own", ReadTimestamp: uint64(c.now("").at | 1), ReadKeys: [][]byte{[]byte("p")}, Writes: []*api.TxnRequest_Write{{Key: []byte("p")}},
	})
	first := c.exec(txn)
	c.backUp()
	c.putBack(saved)
	c.restore(waybill.RestoreOptions{AsOf: waybill.Latest})
	require.Equal(t, first, c.exec(txn))
}
