package restore_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/hlc"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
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
	c.exec(waybill.NewTxn().WithID("own").Get([]byte("any"))) // so that the export of the outcomes stores an object too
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

func (c *cluster) catalog() chain.Catalog {
	catalog, err := archive.Load(c.t.Context(), c.store(chainURL))
	require.NoError(c.t, err)
	return catalog
}

func (c *cluster) backUpInFull() waybill.Link {
	link, err := c.db.Backup(c.t.Context(), chainURL, waybill.BackupOptions{Full: true})
	require.NoError(c.t, err)
	return link
}

func (c *cluster) expire(before waybill.Timestamp, apply bool) waybill.Expired {
	expired, err := c.db.ExpireBackup(c.t.Context(), chainURL, waybill.ExpireOptions{Before: before, Apply: apply})
	require.NoError(c.t, err)
	return expired
}

func (c *cluster) eventually(what string, done func() bool) {
	c.t.Helper()
	for began := time.Now(); !done(); time.Sleep(20 * time.Millisecond) {
		require.Less(c.t, time.Since(began), servertest.Patience, what)
	}
}

// collectedPast writes until the cluster can no longer read a key as of a time.
func (c *cluster) collectedPast(key string, at waybill.Timestamp) {
	c.eventually("history is collected", func() bool {
		c.write(state{key: time.Now().String()})
		_, err := c.db.AsOf(at).Unproven().Get(c.t.Context(), []byte(key))
		return errors.Is(err, waybill.ErrNotCovered)
	})
}

// B8.
func TestChainOutlastsTheClustersHistoryUntilReleasedAndThenAScheduleStartsANewOne(t *testing.T) {
	c := seeded(t, 1)
	c.split("l")
	_, err := c.db.SetSetting(t.Context(), "history", "2s")
	require.NoError(t, err)
	first, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Span: new(waybill.Prefix("k/"))})
	require.NoError(t, err)
	c.write(state{"k/000": "kept for the chain"})
	held := c.now("held")
	c.write(state{"k/000": "overwritten"})
	c.collectedPast("outside", c.now("").at)
	last := c.backUp()
	require.Equal(t, held.rows, c.restored(chainURL, held.at))

	_, err = c.db.ReleaseBackup(t.Context(), chainURL)
	require.NoError(t, err)
	c.collectedPast("k/000", last.End)
	_, err = c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{})
	require.ErrorIs(t, err, waybill.ErrNotCovered)
	require.ErrorContains(t, err, "seven days")

	_, err = c.db.SetBackupSchedule(t.Context(), waybill.BackupSchedule{URL: chainURL, Every: time.Hour, FullEvery: time.Hour, Span: new(waybill.Prefix("k/"))})
	require.NoError(t, err)
	c.eventually("a new chain", func() bool { return len(c.catalog()) == 2 })
	windows := c.catalog().Windows(nil)
	require.Len(t, windows, 2, "the gap is listed")
	require.Equal(t, []uint64{uint64(first.Start), uint64(last.End)}, []uint64{windows[0].Start, windows[0].End})
	require.Equal(t, c.scan("k/")["000"], c.restored(chainURL, waybill.Latest)["k/000"])
	require.NotContains(t, c.restored(chainURL, waybill.Latest), "outside", "the new chain has the schedule's scope")
}

func TestScheduleMakesEachBackupOnceAndRenewsItsChain(t *testing.T) {
	c := seeded(t, 3)
	began := time.Now()
	_, err := c.db.SetBackupSchedule(t.Context(), waybill.BackupSchedule{URL: chainURL, Every: time.Second, FullEvery: 3 * time.Second})
	require.NoError(t, err)
	c.eventually("a first backup", func() bool { return len(c.catalog()) > 0 })
	c.Crash(0)
	c.eventually("a second chain", func() bool { return len(c.catalog()) > 1 })
	schedules, err := c.db.BackupSchedules(t.Context())
	require.NoError(t, err)
	require.NotNil(t, schedules[0].Last)
	jobs, err := c.db.Jobs(t.Context())
	require.NoError(t, err)
	require.LessOrEqual(t, len(jobs), 1+int(time.Since(began).Seconds()))
	require.Len(t, c.catalog().Windows(nil), 1)
	require.Equal(t, c.record, c.restored(chainURL, waybill.Latest))
}

// B8.
func TestCompactionSurvivesItsOwnersDeathAndKeepsEveryTime(t *testing.T) {
	c := seeded(t, 3)
	moments := c.extend(10)
	gate := c.gate(1, calls(blobtest.OpPutIfAbsent, chain.MergedPrefix, true))
	id, err := c.db.StartCompaction(t.Context(), chainURL)
	require.NoError(t, err)
	gate.await(t)
	c.crashOwner(id)
	gate.open()
	result, err := c.db.WaitCompaction(t.Context(), id, nil)
	require.NoError(t, err)
	require.Equal(t, waybill.Compacted{Chain: 1, Merged: 2, Bytes: result.Bytes, Reads: 1}, result)
	c.requireNoWaste()
	c.requireRestores(moments[len(moments)-5:]...)

	// What compaction wrote can be recomputed, so its loss costs only time.
	for _, name := range c.objects(chain.DataPrefix(uint64(id)))[1:] {
		require.NoError(t, c.store(chainURL).Delete(t.Context(), name))
	}
	c.requireRestores(moments[len(moments)-2:]...)
	_, err = archive.Verify(t.Context(), c.store(chainURL))
	require.ErrorContains(t, err, chain.MergedPrefix)
}

func TestRestoreNeedsNoRightToWriteToTheBackup(t *testing.T) {
	c := seeded(t, 1)
	end := c.at("the end", c.backUp().End)
	c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpPut || call.Op == blobtest.OpDelete {
			return waybill.ErrPermissionDenied
		}
		return nil
	})
	c.requireRestores(end)
}

// B7: units of a few bytes make this a restore of many sections.
func TestRestoreInManySectionsGivesEveryRowOnce(t *testing.T) {
	c := seeded(t, 1, func(cfg *server.Config) { cfg.Limits.Restore.UnitBytes = 4 })
	c.backUp()
	c.write(numbered("k/", 200, 3, ""))
	c.requireRestores(c.at("the end", c.backUp().End))
}

func TestSmallLinkIsOneObjectHoweverManyRangesAndNodes(t *testing.T) {
	c := seeded(t, 3, func(cfg *server.Config) { cfg.Limits.Backup = backup.Limits{} })
	end := c.at("the end", c.backUp().End)
	require.Len(t, slices.DeleteFunc(c.objects("data/"), func(name string) bool { return !strings.HasSuffix(name, ".pack") }), 1)
	c.requireRestores(end)
}

// B9: the first owner's manifest is still on its way when a new chain starts and another node adopts the job.
func TestLateManifestNeverRefersToObjectsThatItsJobDeleted(t *testing.T) {
	c := seeded(t, 3)
	first := c.backUp()
	c.write(numbered("k/", 200, 1, "changed"))
	gate := c.gate(1, calls(blobtest.OpPutIfAbsent, chain.LinksPrefix, false))
	id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	gate.await(t)
	c.blobs.SetFault(nil)
	c.backUpInFull()
	c.crashOwner(id)
	link, err := c.db.WaitBackup(t.Context(), id, nil)
	require.NoError(t, err)
	require.Equal(t, []uint32{first.Chain, 1}, []uint32{link.Chain, link.Link}, "the job takes the place itself, so the late manifest loses")
	c.requireNoWaste()
	c.requireRestores(c.at("the end", link.End))
}
