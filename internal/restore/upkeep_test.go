package restore_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/archive"
	"github.com/tallowmere/waybill/internal/backup"
	"github.com/tallowmere/waybill/internal/blob/blobtest"
	"github.com/tallowmere/waybill/internal/hlc"
	"github.com/tallowmere/waybill/internal/keys"
	"github.com/tallowmere/waybill/internal/server"
)

// heldFrom returns the oldest time that backups need of users' keys.
func (c *cluster) heldFrom() waybill.Timestamp {
	holds, err := backup.LoadHolds(c.t.Context(), c.KV(0))
	require.NoError(c.t, err)
	return waybill.Timestamp(holds.Limit(keys.Users, hlc.Max))
}

// requireNoWaste checks that the links account for every byte under data/.
func (c *cluster) requireNoWaste() {
	report, err := archive.Verify(c.t.Context(), c.store(chainURL))
	require.NoError(c.t, err)
	var stored uint64
	for object, err := range c.store(chainURL).List(c.t.Context(), "data/") {
		require.NoError(c.t, err)
		stored += uint64(object.Size)
	}
	require.Equal(c.t, report.Bytes, stored)
}

// B8.
func TestHistoryIsHeldFromBeforeTheFirstExportUntilRelease(t *testing.T) {
	c := seeded(t, 1)
	require.EqualValues(t, hlc.Max, c.heldFrom())
	gate := c.gate(1, calls(blobtest.OpPut, "data/", false))
	id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	gate.await(t)
	running := c.heldFrom()
	gate.open()
	link, err := c.db.WaitBackup(t.Context(), id, nil)
	require.NoError(t, err)
	require.Equal(t, link.Start, running)
	require.Equal(t, link.End, c.heldFrom())

	for _, want := range []bool{true, false} {
		released, err := c.db.ReleaseBackup(t.Context(), chainURL)
		require.NoError(t, err)
		require.Equal(t, want, released)
	}
	require.EqualValues(t, hlc.Max, c.heldFrom())
}

func TestAdoptedBackupKeepsItsTimesAndExportsOnlyTheRest(t *testing.T) {
	c := seeded(t, 3, func(cfg *server.Config) { cfg.Limits.Backup.SaveEvery = time.Nanosecond })
	saved := c.gate(2, func(call blobtest.Call) bool {
		return call.Op == blobtest.OpPut && !call.Applied && (strings.Contains(call.Name, "progress") || strings.Contains(call.Name, "index"))
	})
	id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	saved.await(t)
	require.Eventually(t, func() bool { return strings.Contains(strings.Join(c.objects("data/"), " "), "progress") }, time.Minute, time.Millisecond)
	before, first := c.now("before the crash"), c.objects("data/")
	c.crashOwner(id)
	saved.open()
	link, err := c.db.WaitBackup(t.Context(), id, nil)
	require.NoError(t, err)
	require.Less(t, link.End, before.at)
	require.True(t, slices.ContainsFunc(c.objects("data/"), func(name string) bool { return slices.Contains(first, name) }), "objects are kept")
	c.requireNoWaste()
	require.Equal(t, before.rows, c.restored(chainURL, link.End))
}
