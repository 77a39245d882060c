package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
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
	_, err = promoted.db.PromoteStandby(t.Context(), waybill.PromoteOptions{})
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
