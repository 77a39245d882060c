package rescue_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
	"github.com/tallowmere/waybill/internal/ranges/command"
	"github.com/tallowmere/waybill/internal/ranges/replica"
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

// I8: the ranges' check of their imports may come after the revert.
func TestUndoneImportIsNotCalledPartial(t *testing.T) {
	c := start(t, 3)
	c.stopThird()
	whole := must(c.db.Put(c.ctx, key(1), nil))
	id := c.holdImport("undone")
	must(c.db.CommitImport(c.ctx, id))
	c.lag(keys.User(key(2)), whole)
	c.alter(keys.Users, func(store *server.Stopped, m command.Machine) {
		m.State.Imports = nil
		require.NoError(t, replica.CommitLocals(store.Engine, replica.Locals(m)))
	})
	c.applyWhole(*c.planFor(2, 3), whole)
	c.SetAlone(0)
	c.Restart(0)
	c.Restart(0)
	servertest.Never(t, func() bool {
		return !errors.Is(must(c.db.Job(c.ctx, id)).Err, waybill.ErrAborted)
	}, 4*time.Second, poll)
}
