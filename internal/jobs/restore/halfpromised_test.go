package restore_test

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/node/server"
)

// I8: the survivor has the promise's first page, and not the one that moves the second row above a later write.
func TestImportWhosePromiseASurvivorHasInPartIsReported(t *testing.T) {
	var mending atomic.Bool // A mender would take the promise that is made here for lost history.
	c := apart(t, func(cfg *server.Config) {
		if !mending.Load() {
			cfg.Limits.Ingest.MendEvery = time.Hour
		}
	})
	id := c.hold(state{"m/1": "imported", "m/2": "imported"})
	c.step(id, "m/", wire.ImportStep_RECONCILE)
	written := state{"m/2": "written"}
	c.write(written)
	c.step(id, "m/1", wire.ImportStep_PROMISE)
	lose := c.lag(5)
	_, err := c.db.CommitImport(t.Context(), id)
	require.NoError(t, err)

	mending.Store(true)
	lose()
	require.Equal(t, written, c.scan(""))
	require.ErrorIs(t, c.awaitState(id, waybill.JobFailed).Err, waybill.ErrOutcomeUnknown)
	_, err = c.db.Backup(c.patience(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
}

// I8: the range's disks were all copied at such a moment.
func TestImportWhosePromiseWasPutBackInPartIsReported(t *testing.T) {
	var mending atomic.Bool
	c := apart(t, func(cfg *server.Config) {
		if !mending.Load() {
			cfg.Limits.Ingest.MendEvery = time.Hour
		}
	})
	id := c.hold(state{"m/1": "imported", "m/2": "imported"})
	c.step(id, "m/", wire.ImportStep_RECONCILE)
	written := state{"m/2": "written"}
	c.write(written)
	c.step(id, "m/1", wire.ImportStep_PROMISE)
	users := []int{3, 4, 5} // A stop of the other nodes too would end the import.
	for _, i := range users {
		c.Stop(i)
	}
	saved := c.copyDisks(users...)
	c.putBack(c.copyDisks(users...))
	require.NoError(t, failureOf(c.db.CommitImport(t.Context(), id)))
	c.awaitGossipOfRuns()

	mending.Store(true)
	c.putBack(saved)
	require.Equal(t, written, c.scan(""))
	require.ErrorIs(t, c.awaitState(id, waybill.JobFailed).Err, waybill.ErrOutcomeUnknown)
	require.NoError(t, failureOf(c.db.Backup(c.patience(), chainURL, waybill.BackupOptions{})))
}
