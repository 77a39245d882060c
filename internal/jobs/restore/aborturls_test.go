package restore_test

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/test/known"
)

// I9, here and below.
func TestReleaseOfAURLForgetsNoAbort(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	aborted, wanted := c.hold(state{"m/aborted": "v"}), c.hold(state{"m/wanted": "v"})
	saved := c.copyDisks(0)
	require.NoError(t, c.db.AbortImport(t.Context(), aborted))
	c.putBack(saved)
	require.NoError(t, failureOf(c.db.ReleaseBackup(c.patience(), chainURL)))
	require.ErrorIs(t, failureOf(c.db.CommitImport(c.patience(), aborted)), waybill.ErrRefused)
	require.NoError(t, failureOf(c.db.CommitImport(c.patience(), wanted)))
	require.Equal(t, state{"wanted": "v"}, c.scan("m/"))
}

func TestAbortDuringAURLsFirstBackupOutlastsTheDisks(t *testing.T) {
	c := seeded(t, 1)
	id := c.hold(state{"m/aborted": "v"})
	writing := c.gate(1, func(call blobtest.Call) bool {
		return call.Op != blobtest.OpList && strings.Contains(call.Name, chain.ObjectsPrefix)
	})
	require.NoError(t, failureOf(c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})))
	writing.await(t)
	saved := c.copyDisks(0)
	require.NoError(t, c.db.AbortImport(t.Context(), id))
	c.putBack(saved)
	require.ErrorIs(t, failureOf(c.db.CommitImport(c.patience(), id)), waybill.ErrRefused)
	require.Empty(t, c.scan("m/"))
}

func TestReleaseOfAnUnreadableURLForgetsNoAbort(t *testing.T) {
	if known.Issue(t, "An aborted import can commit after all disks are put back, though the cluster has a backup", "the aborted import has committed") {
		return
	}
	c := seeded(t, 1)
	c.backUp()
	id := c.hold(state{"m/aborted": "v"})
	saved := c.copyDisks(0)
	require.NoError(t, c.db.AbortImport(t.Context(), id))
	c.blobs.SetFault(func(context.Context, blobtest.Call) error { return waybill.ErrPermissionDenied })
	c.putBack(saved)
	require.NoError(t, failureOf(c.db.ReleaseBackup(c.patience(), chainURL)))
	c.blobs.SetFault(nil)
	require.Error(t, failureOf(c.db.CommitImport(c.patience(), id)), "the aborted import has committed")
}
