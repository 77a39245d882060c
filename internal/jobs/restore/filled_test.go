package restore_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

const ledgerURL = "s3://test/ledger"

// besideLedger returns an empty cluster, and one that is backed up at ledgerURL with the rows a/1 and b/1.
func besideLedger(t *testing.T) (spare, ledger *cluster) {
	t.Parallel()
	blobs := blobtest.NewFaulty(blobtest.NewMemory().Open)
	spare, ledger = start(t, 1, blobs), start(t, 1, blobs)
	ledger.write(state{"a/1": "packed", "b/1": "packed"})
	require.NoError(t, failureOf(ledger.db.Backup(t.Context(), ledgerURL, waybill.BackupOptions{})))
	return spare, ledger
}

func (c *cluster) restoreLedger(o waybill.RestoreOptions) waybill.Timestamp {
	o.AsOf = waybill.Latest
	result, err := c.db.Restore(c.t.Context(), ledgerURL, o)
	require.NoError(c.t, err)
	return result.Timestamp
}

// requirePast holds the cluster, and a new link of its backup, to one answer for a key at each time. Nil stands for a row.
func (c *cluster) requirePast(key string, want map[waybill.Timestamp]error) {
	c.t.Helper()
	c.backUp()
	files := c.auditorsCopy()
	for at, answer := range want {
		assert.ErrorIs(c.t, failureOf(c.db.AsOf(at).Get(c.t.Context(), []byte(key))), answer, "the cluster, at %d", at)
		assert.ErrorIs(c.t, failureOf(files.Get(c.t.Context(), at, []byte(key))), answer, "its backup, at %d", at)
	}
}

// S11, P7.
func TestClusterThatARestoreFilledHasNoPastBeforeIt(t *testing.T) {
	for name, o := range map[string]waybill.RestoreOptions{
		"all keys": {}, "a span": {Span: new(waybill.Prefix("a/"))}, "a replaced span": {Span: new(waybill.Prefix("a/")), ReplaceSpan: true},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := besideLedger(t)
			c.split("b")
			before := c.now("").at
			filled := c.restoreLedger(o)
			c.requirePast("a/1", map[waybill.Timestamp]error{before: waybill.ErrNotCovered, filled - 1: waybill.ErrNotCovered, filled: nil})
			c.requirePast("b/1", map[waybill.Timestamp]error{before: waybill.ErrNotCovered})
			assert.ErrorIs(t, failureOf(c.db.Revert(t.Context(), waybill.Prefix("a/"), before)), waybill.ErrNotCovered)
			assert.NoError(t, endOf(c.db.Changes(t.Context(), waybill.Prefix("a/"), before, 0)), "a consumer that was waiting gets the rows")

			windows, err := c.auditorsCopy().Windows(nil)
			require.NoError(t, err)
			require.Len(t, windows, 1)
			require.Equal(t, filled, windows[0].Start)
		})
	}
}

// S11, P7: the cluster was tried out, backed up and followed before the restore.
func TestFilledClusterRefusesOnlyTheTimeThatItStoodEmpty(t *testing.T) {
	c, _ := besideLedger(t)
	standby := standbyOf(c)
	c.write(state{"a/1": "a trial"})
	own := c.now("").at
	c.write(state{"a/1": ""})
	empty := c.backUp().End
	standby.awaitApplied(empty)
	filled := c.restoreLedger(waybill.RestoreOptions{})
	c.requirePast("a/1", map[waybill.Timestamp]error{own: nil, empty: waybill.ErrNotCovered, filled: nil})

	standby.awaitApplied(filled)
	assert.ErrorIs(t, failureOf(standby.db.AsOf(empty).Get(t.Context(), []byte("a/1"))), waybill.ErrNotCovered)
	assert.NoError(t, failureOf(standby.db.AsOf(own).Get(t.Context(), []byte("a/1"))))
}

// P7.
func TestOtherRestoresLeaveTheClusterItsOwnPast(t *testing.T) {
	t.Run("its own backup", func(t *testing.T) {
		_, c := besideLedger(t)
		c.write(state{"a/1": "", "b/1": ""})
		empty := c.now("").at
		c.restoreLedger(waybill.RestoreOptions{})
		c.requirePast("a/1", map[waybill.Timestamp]error{empty: waybill.ErrNotFound})
	})
	t.Run("under a prefix", func(t *testing.T) {
		c, _ := besideLedger(t)
		empty := c.now("").at
		c.restoreLedger(waybill.RestoreOptions{IntoPrefix: []byte("copy/")})
		c.requirePast("copy/a/1", map[waybill.Timestamp]error{empty: waybill.ErrNotFound})
	})
	t.Run("beside live rows", func(t *testing.T) {
		c, _ := besideLedger(t)
		c.write(state{"z": "own"})
		before := c.now("").at
		c.restoreLedger(waybill.RestoreOptions{Span: new(waybill.Prefix("a/"))})
		c.requirePast("z", map[waybill.Timestamp]error{before: nil})
	})
	t.Run("beside a write during the restore", func(t *testing.T) {
		c, _ := besideLedger(t)
		empty := c.now("").at
		reading := c.gate(1, calls(blobtest.OpGetRange, "", false))
		done := make(chan error)
		go func() {
			done <- failureOf(c.db.Restore(t.Context(), ledgerURL, waybill.RestoreOptions{AsOf: waybill.Latest, Span: new(waybill.Prefix("a/"))}))
		}()
		reading.await(t)
		c.write(state{"z": "own"})
		during := c.now("").at
		reading.open()
		require.NoError(t, <-done)
		c.requirePast("z", map[waybill.Timestamp]error{empty: waybill.ErrNotCovered, during: nil})
	})
}

// Bug 4240. A backup reads only the newest chains, and the first outlasts them because it has more keys.
func TestEachLaterChainNamesTheTimeThatTheClusterStoodEmpty(t *testing.T) {
	c, _ := besideLedger(t)
	blank := c.backUp().End
	c.restoreLedger(waybill.RestoreOptions{})
	for range 5 {
		must(c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true, Span: new(waybill.Prefix("a/"))}))
	}
	require.Equal(t, []uint32{2, 3, 4, 5}, c.expire(c.now("").at, true).Chains)
	require.ErrorIs(t, failureOf(c.auditorsCopy().Get(t.Context(), blank, []byte("a/1"))), waybill.ErrNotCovered)
}
