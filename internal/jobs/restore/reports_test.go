package restore_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

func TestBackupWhoseManifestIsInDoubtSaysOutcomeUnknown(t *testing.T) {
	c := seeded(t, 1)
	var down atomic.Bool
	c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if down.Load() || calls(blobtest.OpPutIfAbsent, chain.LinksPrefix, true)(call) {
			down.Store(true)
			return blobtest.Unreachable()
		}
		return nil
	})
	_, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{})
	c.blobs.SetFault(nil)
	require.Len(t, c.catalog().Links(), 1)
	require.ErrorIs(t, err, waybill.ErrOutcomeUnknown)
}

func TestCancelOfAnExpirySaysIfItMayHaveGivenUpATime(t *testing.T) {
	for name, stop := range map[string]struct {
		at   func(blobtest.Call) bool
		want error
	}{
		"while it reads":  {calls(blobtest.OpGetRange, chain.ObjectsPrefix, false), nil},
		"at its marker":   {calls(blobtest.OpPutIfAbsent, chain.ExpiredPrefix, true), waybill.ErrOutcomeUnknown},
		"before its base": {calls(blobtest.OpPutIfAbsent, chain.BasesPrefix, false), waybill.ErrOutcomeUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			c := seeded(t, 1)
			moments := c.extend(3)
			if name == "at its marker" {
				c.backUpInFull()
			}
			stopped := c.gate(1, stop.at)
			id, err := c.db.StartExpiry(t.Context(), chainURL, waybill.ExpireOptions{Before: c.now("").at, Apply: true})
			require.NoError(t, err)
			stopped.await(t)
			c.blobs.SetFault(nil)
			_, err = c.db.CancelJob(t.Context(), id)
			require.ErrorIs(t, err, stop.want)
			if err == nil {
				c.requireRestores(moments...)
			}
			c.requireLatest()
		})
	}
}

// B9: the base's objects fit, and its manifest does not.
func TestExpiryThatFillsTheStorageGivesTheRoomBack(t *testing.T) {
	c := seeded(t, 1)
	moments := c.extend(3)
	c.blobs.SetFault(failing(calls(blobtest.OpPutIfAbsent, chain.BasesPrefix, false), waybill.ErrDiskFull))
	_, err := c.db.ExpireBackup(t.Context(), chainURL, waybill.ExpireOptions{Before: c.now("").at, Apply: true})
	require.ErrorIs(t, err, waybill.ErrDiskFull)
	c.requireNoWaste()
	c.requireRestores(moments[0])
}

func TestRefusedDryRunOfARestoreIsNoAbortedImport(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	_, err := c.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest, DryRun: true})
	require.ErrorIs(t, err, waybill.ErrAlreadyExists)
	c.backUp()
	for _, listed := range chain.StatusesOf(c.catalog().Links()) {
		require.True(t, listed.Restore, "job %d, a dry run of a restore, is listed as an import that was aborted at %d", listed.Import, listed.GetAborted())
	}
}

func TestStatusGivesNoAgeForABackupThatHasNoLink(t *testing.T) {
	c := seeded(t, 1)
	c.blobs.SetFault(failing(calls(blobtest.OpPutIfAbsent, chain.LinksPrefix, false), waybill.ErrDiskFull))
	_, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{})
	require.ErrorIs(t, err, waybill.ErrDiskFull)
	require.Empty(t, c.catalog())
	_, notes := c.health()
	require.NotRegexp(t, `The backup at \S+ is \S+ old`, notes)
	require.Contains(t, notes, "is known to have been made")
}

// The server may still carry the request out.
func TestBackupThatIsCancelledWhileItsManifestIsOnItsWayHasAnUnknownOutcome(t *testing.T) {
	c := seeded(t, 1)
	gate := c.gate(1, calls(blobtest.OpPutIfAbsent, chain.LinksPrefix, false))
	id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	gate.await(t)
	_, err = c.db.CancelJob(t.Context(), id)
	require.ErrorIs(t, err, waybill.ErrOutcomeUnknown)
	_, err = c.db.WaitBackup(t.Context(), id, nil)
	require.ErrorIs(t, err, waybill.ErrOutcomeUnknown)
}
