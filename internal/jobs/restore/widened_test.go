package restore_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

// widenedStandby returns a standby, and a time at which its primary had two keys that the backup still lacked.
// One of those was deleted before the backup got their prefix.
func widenedStandby(t *testing.T) (*cluster, waybill.Timestamp) {
	blobs := blobtest.NewFaulty(blobtest.NewMemory().Open)
	primary, standby := start(t, 1, blobs), start(t, 1, blobs)
	backUp := func(prefix string) waybill.Timestamp {
		link, err := primary.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Span: new(waybill.Prefix(prefix))})
		require.NoError(t, err)
		return link.End
	}
	backUp("always/")
	_, err := standby.db.StartStandby(t.Context(), chainURL)
	require.NoError(t, err)
	standby.eventually("the first load", func() bool {
		status, err := standby.db.Standby(t.Context())
		return err == nil && status.Applied != 0
	})
	primary.write(state{"later/gone": "v", "later/kept": "v"})
	before := backUp("always/")
	primary.exec(waybill.NewTxn().Delete([]byte("later/gone")))
	backUp("always/")
	backUp("later/")
	return standby, before
}

func promotedAfterWidening(t *testing.T) (*cluster, waybill.Timestamp) {
	standby, before := widenedStandby(t)
	require.NoError(t, failureOf(standby.db.PromoteStandby(t.Context(), waybill.PromoteOptions{Mode: waybill.Drill})))
	return standby, before
}

// S11.
func TestStandbyShowsNoEmptyPastOfKeysThatItsBackupGotLate(t *testing.T) {
	t.Parallel()
	c, before := widenedStandby(t)
	c.eventually("the wider link", func() bool { return len(c.scan("later/")) > 0 })
	c.eventually("a refusal", func() bool {
		return errors.Is(failureOf(c.db.AsOf(before).Get(t.Context(), []byte("later/gone"))), waybill.ErrNotCovered)
	})
	require.ErrorIs(t, endOf(c.db.Changes(t.Context(), waybill.Prefix("later/"), before, 0)), waybill.ErrNotCovered)
	require.NoError(t, endOf(c.db.Changes(t.Context(), waybill.Prefix("always/"), before, 0)), "the other keys keep their past")
	require.Equal(t, state{"later/kept": "v"}, c.scan(""))
}

// S11.
func TestPromotedStandbyHidesNoDeletionFromBeforeItsBackupHadTheKeys(t *testing.T) {
	t.Parallel()
	c, before := promotedAfterWidening(t)
	require.ErrorIs(t, endOf(c.db.Changes(t.Context(), waybill.Prefix("later/"), before, 0)), waybill.ErrNotCovered)
	require.ErrorIs(t, failureOf(c.db.AsOf(before).Get(t.Context(), []byte("later/gone"))), waybill.ErrNotCovered)
	require.NoError(t, endOf(c.db.Changes(t.Context(), waybill.Prefix("always/"), before, 0)), "the other keys keep their past")
}

// S11.
func TestPromotedStandbyRevertsNoKeysToBeforeItsBackupHadThem(t *testing.T) {
	t.Parallel()
	c, before := promotedAfterWidening(t)
	require.ErrorIs(t, failureOf(c.db.Revert(t.Context(), waybill.Prefix("later/"), before)), waybill.ErrNotCovered)
	require.NoError(t, failureOf(c.db.Revert(t.Context(), waybill.Prefix("always/"), before)), "the other keys keep their past")
	require.Equal(t, state{"later/kept": "v"}, c.scan(""))
}
