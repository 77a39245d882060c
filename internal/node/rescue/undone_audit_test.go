package rescue_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
)

func TestBackupSaysThatARecoveryUndidAnImport(t *testing.T) {
	c := start(t, 3)
	c.stopThird()
	whole := must(c.db.Put(c.ctx, key(1), nil))
	must(c.db.CommitImport(c.ctx, c.holdImport("undone")))
	c.applyWhole(*c.planFor(2, 3), whole)
	c.SetAlone(0)
	c.Restart(0)

	endpoint, _ := s3test.Serve(t)
	url := "s3://backups/ledger?endpoint=" + endpoint
	must(c.db.Backup(c.ctx, url, waybill.BackupOptions{}))
	imports := must(must(waybill.OpenArchive(c.ctx, url)).Imports())
	require.Len(t, imports, 2)
	require.Equal(t, waybill.ImportCommitted, imports[0].State)
	require.Equal(t, waybill.ImportLost, imports[1].State)
}
