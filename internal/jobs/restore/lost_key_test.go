package restore_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/base/keys"
)

// B13: no head could vouch for such a link.
func TestBackupWhoseKeyIsLostMeanwhilePublishesNothing(t *testing.T) {
	c := seeded(t, 1)
	head := c.backUp().Head
	c.write(numbered("k/", 200, 1, "changed"))
	exporting := c.gate(1, calls(blobtest.OpPut, "data/", false))
	id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	exporting.await(t)
	_, err = c.KV(0).Delete(t.Context(), keys.System("signing", nil))
	require.NoError(t, err)
	exporting.open()
	_, err = c.db.WaitBackup(c.patience(), id, nil)
	require.ErrorContains(t, err, "has lost the key")
	require.Len(t, c.catalog().Links(), 1)
	c.requireProves(head)

	next := c.backUpInFull()
	require.EqualValues(t, 2, next.Chain)
	c.requireProves(next.Head)
	c.requireRestores(c.at("the new chain", next.End))
}
