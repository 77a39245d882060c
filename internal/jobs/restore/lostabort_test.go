package restore_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/jobs/ingest"
	"github.com/tallowmere/waybill/internal/node/server"
)

// stalledRestore starts a restore into m/ that has reserved its keys, and waits at a gate.
func (c *cluster) stalledRestore() (waybill.JobID, *gate) { return c.stalledRestoreInto("m/") }

func (c *cluster) stalledRestoreInto(prefix string) (waybill.JobID, *gate) {
	reading := c.gate(1, func(call blobtest.Call) bool {
		if call.Op != blobtest.OpGetRange {
			return false
		}
		_, err := c.db.Delete(c.t.Context(), []byte("m/probe"))
		return errors.Is(err, waybill.ErrSpanBusy)
	})
	id, err := c.db.StartRestore(c.t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte(prefix)})
	require.NoError(c.t, err)
	reading.await(c.t)
	return id, reading
}

func (c *cluster) cancel(id waybill.JobID) {
	_, err := c.db.CancelJob(c.t.Context(), id)
	require.NoError(c.t, err)
	c.awaitState(id, waybill.JobCancelled)
}

// I9, here and below.
func TestJobWhoseCancelWasLostDoesNotCommit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodes     int
		loseLater func(*cluster) func()
	}{
		"in a recovery": {3, func(c *cluster) func() { return c.lag(2) }},
		"with all disks": {1, func(c *cluster) func() {
			saved := c.copyDisks(0)
			return func() { c.putBack(saved) }
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := seeded(t, test.nodes)
			c.backUp()
			id, reading := c.stalledRestore()
			lose := test.loseLater(c)
			c.cancel(id)
			c.blobs.SetFault(nil)
			reading.open()

			lose()
			_, err := c.db.WaitRestore(c.patience(), id, nil)
			require.ErrorContains(t, err, "lost history")
			require.Empty(t, c.scan("m/"))
			_, err = c.db.Restore(c.patience(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest, Span: new(waybill.Prefix([]byte("k/"))), IntoPrefix: []byte("m/")})
			require.NoError(t, err)
		})
	}
}

// The import is still reading its input, so no range knows of it.
func TestImportCancelledBeforeItStagedARowStaysCancelled(t *testing.T) {
	t.Parallel()
	for name, lostLinks := range map[string][]uint32{"sound backup": nil, "damaged backup": {0}, "empty storage": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			c := seeded(t, 1)
			c.backUp()
			require.NoError(t, c.store("s3://test/drop").Put(t.Context(), "rows.jsonl", []byte(`{"key":"m/1","value":"v"}`)))
			reading := c.gate(1, func(call blobtest.Call) bool {
				return call.Op != blobtest.OpList && strings.HasSuffix(call.Name, "rows.jsonl")
			})
			started, err := c.db.ImportFiles(t.Context(), []string{"s3://test/drop/rows.jsonl"}, waybill.ImportOptions{Detach: true})
			require.NoError(t, err)
			reading.await(t)
			saved := c.copyDisks(0)
			c.cancel(started.Job)
			c.blobs.SetFault(nil)
			reading.open()
			c.backUp()
			for _, link := range lostLinks {
				c.remove(chain.ID{Chain: 1, Link: link}.ManifestName(), chain.ID{Chain: 1, Link: link}.HeadName())
			}

			c.putBack(saved)
			var ended waybill.Job
			c.eventually("the job's end", func() bool {
				ended, err = c.db.Job(t.Context(), started.Job)
				return err == nil && ended.State != waybill.JobRunning
			})
			require.ErrorContains(t, ended.Err, "lost history")
			require.Empty(t, c.scan("m/"))
		})
	}
}

// A commit had been ordered, but nothing says that it was not cancelled before its decision.
func TestHeldImportDoesNotCommitOnTheWordOfAPromise(t *testing.T) {
	t.Parallel()
	c := start(t, 3, blobtest.NewMemory().Faulty)
	id := c.hold(numbered("m/", 20, 1, "imported"))
	c.step(id, "m/", wire.ImportStep_RECONCILE, wire.ImportStep_PROMISE)
	c.awaitState(id, waybill.JobCancelled)
	require.Empty(t, c.scan(""))
}

func TestHeldImportWhoseAbortWasLostDoesNotCommit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodes     int
		loseLater func(*cluster) func()
	}{
		"in a recovery": {3, func(c *cluster) func() { return c.lag(2) }},
		"with all disks, where only a backup has it": {1, func(c *cluster) func() {
			saved := c.copyDisks(0)
			return func() {
				c.backUp()
				c.putBack(saved)
			}
		}},
		"with all disks, where only an older chain has it": {1, func(c *cluster) func() {
			saved := c.copyDisks(0)
			return func() {
				c.backUp()
				c.putBack(saved)
				require.EqualValues(c.t, 2, c.backUp().Chain)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := seeded(t, test.nodes)
			c.backUp()
			id := c.hold(numbered("m/", 20, 1, "imported"))
			lose := test.loseLater(c)
			require.NoError(t, c.db.AbortImport(t.Context(), id))

			lose()
			_, err := c.db.CommitImport(c.patience(), id)
			require.ErrorIs(t, err, waybill.ErrRefused)
			require.Empty(t, c.scan("m/"))
			c.backUp()
			c.requireLatest()
		})
	}
}

// A range that is down may keep an import waiting for longer than the cluster's own tables keep history.
func TestLossIsRememberedBeyondTheHistoryOfTheClustersOwnTables(t *testing.T) {
	t.Parallel()
	c := start(t, 3, blobtest.NewMemory().Faulty, func(cfg *server.Config) { cfg.Limits.Ingest.MendEvery = time.Hour })
	id := c.hold(numbered("m/", 20, 1, "imported"))
	lose := c.lag(2)
	require.NoError(t, c.db.AbortImport(t.Context(), id))
	lose()
	c.write(state{"k": "after the recovery"})
	later := c.hold(state{"n": "imported"})
	c.eventually("a collection of all history", func() bool {
		oldest, err := c.KV(2).Router().Do(t.Context(), &wire.Request{Key: keys.Systems.Start, End: keys.Systems.End, Collect: &wire.Collect{Oldest: uint64(c.now("").at)}})
		lost, _ := ingest.LostUntil(t.Context(), c.KV(2).Router(), keys.Systems)
		return err == nil && oldest.Oldest > lost
	})
	_, err := c.db.CommitImport(c.patience(), id)
	require.ErrorIs(t, err, waybill.ErrRefused)
	_, err = c.db.CommitImport(c.patience(), later)
	require.NoError(t, err)
	require.Equal(t, state{"k": "after the recovery", "n": "imported"}, c.scan(""))
}

func TestImportThatWasHeldAtARecoveryEndsByItself(t *testing.T) {
	c := seeded(t, 3)
	id := c.hold(numbered("m/", 20, 1, "imported"))
	c.recoverWithout(1, 2)
	c.awaitState(id, waybill.JobCancelled)
}

func TestAuditKeepsAnAbortThatTheClusterLost(t *testing.T) {
	t.Parallel()
	c := start(t, 1, blobtest.NewFaulty(blob.Open)).served()
	id := c.hold(numbered("m/", 20, 1, "imported"))
	saved := c.copyDisks(0)
	require.NoError(t, c.db.AbortImport(t.Context(), id))
	c.link(waybill.BackupOptions{})

	c.putBack(saved)
	require.ErrorIs(t, failureOf(c.db.CommitImport(c.patience(), id)), waybill.ErrRefused)
	c.link(waybill.BackupOptions{})
	require.Equal(t, []waybill.ImportState{waybill.ImportAborted}, slices.Compact(c.states(id)))
}
