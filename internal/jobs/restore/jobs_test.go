package restore_test

import (
	"context"
	"math"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/probe"
	"github.com/tallowmere/waybill/internal/jobs/backup"
	"github.com/tallowmere/waybill/internal/node/server"
)

func seeded(t *testing.T, nodes int, options ...func(*server.Config)) *cluster {
	t.Parallel()
	c := start(t, nodes, s3test.Start(t), options...)
	c.split("k/050", "k/100", "k/150")
	c.write(numbered("k/", 200, 1, "a value of some length"))
	return c
}

func (c *cluster) objects(prefix string) (names []string) {
	for object, err := range c.store(chainURL).List(c.t.Context(), prefix) {
		require.NoError(c.t, err)
		names = append(names, object.Name)
	}
	return names
}

func calls(op blobtest.Op, prefix string, applied bool) func(blobtest.Call) bool {
	return func(call blobtest.Call) bool {
		return call.Op == op && call.Applied == applied && strings.HasPrefix(call.Name, prefix)
	}
}

func TestRefusedAndDryRestoresChangeNothing(t *testing.T) {
	c := seeded(t, 1)
	link, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Span: new(waybill.Prefix("k/"))})
	require.NoError(t, err)
	into := []byte("copy/")
	for _, refused := range []struct {
		options waybill.RestoreOptions
		err     error
	}{
		{waybill.RestoreOptions{AsOf: waybill.Latest}, waybill.ErrAlreadyExists},
		{waybill.RestoreOptions{AsOf: waybill.Latest, DryRun: true}, waybill.ErrAlreadyExists},
		{waybill.RestoreOptions{AsOf: link.End + 1, IntoPrefix: into}, waybill.ErrNotCovered},
		{waybill.RestoreOptions{AsOf: link.Start - 1, IntoPrefix: into}, waybill.ErrNotCovered},
		{waybill.RestoreOptions{AsOf: link.End, IntoPrefix: into, Span: &waybill.Span{}}, waybill.ErrNotCovered},
		{waybill.RestoreOptions{IntoPrefix: into}, waybill.ErrInvalid},
		{waybill.RestoreOptions{AsOf: link.End, IntoPrefix: make([]byte, waybill.MaxKeyBytes-4)}, waybill.ErrInvalid},
	} {
		_, err := c.db.Restore(t.Context(), chainURL, refused.options)
		require.ErrorIs(t, err, refused.err)
	}
	options := waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: into, Span: new(waybill.Between("k/040", "k/060")), DryRun: true}
	dry, err := c.db.Restore(t.Context(), chainURL, options)
	require.NoError(t, err)
	require.Equal(t, c.record, c.scan(""))

	options.DryRun = false
	result, err := c.db.Restore(t.Context(), chainURL, options)
	require.NoError(t, err)
	require.Equal(t, link.End, result.AsOf)
	require.Equal(t, uint64(20), result.Rows)
	c.requireFingerprint(dry, "copy/")
}

// P8: whatever was ingested before the damage was met is never readable.
func TestDamageMetLateInARestoreLeavesNothing(t *testing.T) {
	c := seeded(t, 1, func(cfg *server.Config) { cfg.Limits.Restore.Merges = 1 })
	c.backUp()
	full := c.objects("data/")
	c.write(state{"k/199": "last"})
	c.backUp()
	for _, name := range c.objects("data/")[len(full):] {
		require.NoError(t, c.store(chainURL).Put(t.Context(), name, []byte("cut off")))
	}
	_, err := c.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte("copy/")})
	require.ErrorIs(t, err, waybill.ErrDamaged)
	require.Empty(t, c.scan("copy/"))
	c.write(state{"copy/k/000": "the span is free again"})
}

func TestResumedRestoreSkipsNoRowAndCountsNoneTwice(t *testing.T) {
	c := seeded(t, 3, func(cfg *server.Config) {
		cfg.Limits.Restore.Merges, cfg.Limits.Restore.UnitBytes, cfg.Limits.Restore.SaveEvery = 1, 200, time.Nanosecond
		cfg.Limits.Backup.CheckBytes = 1 // The reads of a backup's check would count as the restore's.
	})
	end := c.at("the end", c.backUp().End)
	catalog, err := archive.Load(t.Context(), c.store(chainURL))
	require.NoError(t, err)
	plan, err := catalog.Plan(chain.Latest, nil)
	require.NoError(t, err)
	// Count the reads of planning alone, and of a whole restore.
	reads := c.gate(math.MaxInt32, calls(blobtest.OpGetRange, "data/", false))
	_, err = archive.Units(t.Context(), c.store(chainURL), plan, 200)
	require.NoError(t, err)
	planning := reads.seen.Swap(0)
	options := waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte("copy/"), DryRun: true}
	_, err = c.db.Restore(t.Context(), chainURL, options)
	require.NoError(t, err)
	whole := reads.seen.Load()

	began := c.now("").at
	halfway := c.gate((planning+whole)/2, calls(blobtest.OpGetRange, "data/", false))
	options.DryRun = false
	id, err := c.db.StartRestore(t.Context(), chainURL, options)
	require.NoError(t, err)
	halfway.await(t)
	require.ErrorIs(t, endOf(c.db.Scan(t.Context(), waybill.Prefix("copy/"))), waybill.ErrSpanBusy)
	for e, err := range c.db.Changes(t.Context(), waybill.Prefix("copy/"), began, c.now("").at) {
		require.NoError(t, err)
		require.Empty(t, e.Key, "no row shows before the commit")
	}
	c.crashOwner(id)
	c.write(state{"k/000": "in a link that came after the restore began"})
	reads = c.gate(math.MaxInt32, calls(blobtest.OpGetRange, "data/", false))
	halfway.open()
	c.backUp()

	result, err := c.db.WaitRestore(t.Context(), id, nil)
	require.NoError(t, err)
	require.Equal(t, end.at, result.AsOf)
	require.Equal(t, end.rows, c.scan("copy/"))
	c.requireFingerprint(result, "copy/")
	require.Less(t, reads.seen.Load(), whole, "finished units are not read again")
}

func TestBackupSurvivesItsOwnersDeath(t *testing.T) {
	t.Parallel()
	for name, point := range map[string]func(blobtest.Call) bool{
		"while exporting":            calls(blobtest.OpPut, "data/", true),
		"with the manifest just put": calls(blobtest.OpPutIfAbsent, chain.LinksPrefix, true),
	} {
		t.Run(name, func(t *testing.T) {
			c := seeded(t, 3)
			gate := c.gate(1, point)
			id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
			require.NoError(t, err)
			gate.await(t)
			c.crashOwner(id)
			gate.open()
			link, err := c.db.WaitBackup(t.Context(), id, nil)
			require.NoError(t, err)
			require.Len(t, c.objects(chain.LinksPrefix), 1)
			require.Len(t, c.objects(chain.HeadsPrefix), 1)
			c.requireRestores(c.at("the end", link.End))
		})
	}
}

// B3, B8.
func TestRacingBackupsBothExtendTheOneChain(t *testing.T) {
	c := seeded(t, 1)
	c.backUp()
	c.write(numbered("k/", 200, 7, "changed"))
	gate := c.gate(1, calls(blobtest.OpPutIfAbsent, chain.LinksPrefix, false))
	slow, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	gate.await(t)
	c.blobs.SetFault(nil)
	require.Equal(t, uint32(1), c.backUp().Link)
	gate.open()
	link, err := c.db.WaitBackup(t.Context(), slow, nil)
	require.NoError(t, err)
	require.Equal(t, uint32(2), link.Link)
	require.Empty(t, c.objects(chain.DataPrefix(uint64(slow))), "the lost attempt's objects are removed, and nothing changed since")

	full, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{Full: true})
	require.NoError(t, err)
	require.Equal(t, link.End, full.Start)
	protections, err := backup.Protections(t.Context(), c.KV(0))
	require.NoError(t, err)
	require.Equal(t, uint64(full.End), protections[chainURL].End)
	report, err := archive.Verify(t.Context(), c.store(chainURL))
	require.NoError(t, err)
	require.Equal(t, 4, report.Links)
	c.requireRestores(c.at("the old chain's end", link.End), c.at("the new chain", full.End))
}

// B8.
func TestOvertakenBackupStartsOverThoughItsHistoryIsGone(t *testing.T) {
	c := seeded(t, 1)
	_, err := c.db.SetSetting(t.Context(), "history", "2s")
	require.NoError(t, err)
	first := c.backUp()
	// This listing is the last step in reading the chain.
	gate := c.gate(1, calls(blobtest.OpList, chain.ExpiredPrefix, false))
	slow, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	gate.await(t)
	c.blobs.SetFault(nil)
	c.write(numbered("k/", 200, 7, "changed"))
	time.Sleep(time.Second) // history is collected in steps of a quarter of its length
	c.backUp()
	c.collectedPast("k/000", first.End)
	gate.open()
	link, err := c.db.WaitBackup(t.Context(), slow, nil)
	require.NoError(t, err)
	require.Equal(t, uint32(2), link.Link)
	require.Len(t, c.catalog(), 1)
}

// P8.
func TestFailedOrCancelledBackupLeavesNoLinkAndNoObjects(t *testing.T) {
	c := seeded(t, 1)
	c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if call.Op == blobtest.OpPut && strings.HasSuffix(call.Name, "-1.pack") {
			return blobtest.Unreachable()
		}
		return nil
	})
	_, err := c.db.Backup(t.Context(), chainURL, waybill.BackupOptions{})
	require.ErrorIs(t, err, waybill.ErrUnavailable)
	require.Empty(t, c.objects(chain.LinksPrefix))

	gate := c.gate(1, func(call blobtest.Call) bool {
		return call.Op == blobtest.OpPut && strings.Contains(call.Name, "index")
	})
	id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	gate.await(t)
	_, err = c.db.CancelJob(t.Context(), id)
	require.NoError(t, err)
	_, err = c.db.WaitBackup(t.Context(), id, nil)
	require.ErrorIs(t, err, waybill.ErrAborted)
	require.Empty(t, c.objects(chain.DataPrefix(uint64(id))))

	gate.open()
	require.Zero(t, c.backUp().Link)
}

// B2: the budget is the node's, not a job's. This one has room for a single export.
func TestSlowBlobServerHoldsExportsWithinTheNodesBudget(t *testing.T) {
	c := seeded(t, 1, func(cfg *server.Config) { cfg.Limits.Backup.BufferBytes = 1 })
	var uploading, overlaps atomic.Int32
	c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
		if calls(blobtest.OpPut, "data/", false)(call) && strings.HasSuffix(call.Name, ".pack") && !strings.Contains(call.Name, "index") {
			overlaps.Add(uploading.Add(1) - 1)
			time.Sleep(10 * time.Millisecond)
			uploading.Add(-1)
		}
		return nil
	})
	other, err := c.db.StartBackup(t.Context(), "s3://test/other", waybill.BackupOptions{})
	require.NoError(t, err)
	c.backUp()
	_, err = c.db.WaitBackup(t.Context(), other, nil)
	require.NoError(t, err)
	require.Zero(t, overlaps.Load())
}

func TestCancelAfterTheManifestIsPutKeepsTheLink(t *testing.T) {
	c := seeded(t, 1)
	gate := c.gate(1, calls(blobtest.OpPutIfAbsent, chain.LinksPrefix, true))
	id, err := c.db.StartBackup(t.Context(), chainURL, waybill.BackupOptions{})
	require.NoError(t, err)
	gate.await(t)
	_, err = c.db.CancelJob(t.Context(), id)
	require.ErrorIs(t, err, waybill.ErrRefused)
	link, err := c.db.WaitBackup(t.Context(), id, nil)
	require.NoError(t, err)
	c.requireRestores(c.at("the end", link.End))
}

func TestRestoreDealsItsRangesOverAllNodesBeforeItFillsThem(t *testing.T) {
	source := seeded(t, 1)
	source.backUp()
	c := start(t, 6, source.blobs, func(cfg *server.Config) {
		cfg.Limits.Restore.UnitBytes, cfg.Limits.Ingest.MinSplitBytes = 300, 300
	})
	scattered := probe.Counts()["split_scattered_range"]
	_, err := c.db.Restore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest})
	require.NoError(t, err)
	require.Greater(t, probe.Counts()["split_scattered_range"], scattered+6)
	require.Equal(t, source.record, c.scan(""))
}
