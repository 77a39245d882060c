package restore_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/chain"
)

// stalledRestore starts a restore into m/ that has reserved its keys, and waits at a gate.
func (c *cluster) stalledRestore() (waybill.JobID, *gate) {
	reading := c.gate(1, func(call blobtest.Call) bool {
		if call.Op != blobtest.OpGetRange {
			return false
		}
		_, err := c.db.Delete(c.t.Context(), []byte("m/probe"))
		return errors.Is(err, waybill.ErrSpanBusy)
	})
	id, err := c.db.StartRestore(c.t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte("m/")})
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
		"with all disks, and that backup cannot be read at first": {1, func(c *cluster) func() {
			saved := c.copyDisks(0)
			return func() {
				c.backUp()
				c.Stop(0)
				var asked atomic.Bool
				c.blobs.SetFault(func(_ context.Context, call blobtest.Call) error {
					if call.Op == blobtest.OpList && !asked.Swap(true) {
						return blobtest.Unreachable()
					}
					return nil
				})
				c.putBack(saved)
			}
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
	for name, lostLinks := range map[string][]uint32{"sound backup": nil, "damaged backup": {0}, "empty storage": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			c := seeded(t, 1)
			c.backUp()
			require.NoError(t, c.store("s3://drop").Put(t.Context(), "rows.jsonl", []byte(`{"key":"m/1","value":"v"}`)))
			reading := c.gate(1, func(call blobtest.Call) bool {
				return call.Op != blobtest.OpList && strings.HasSuffix(call.Name, "rows.jsonl")
			})
			started, err := c.db.ImportFiles(t.Context(), []string{"s3://drop/rows.jsonl"}, waybill.ImportOptions{Detach: true})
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

func TestAuditKeepsAnAbortThatTheClusterLost(t *testing.T) {
	t.Parallel()
	c := start(t, 3, blobtest.NewMemory().Faulty, withServer).served()
	id := c.hold(numbered("m/", 20, 1, "imported"))
	lose := c.lag(2)
	require.NoError(t, c.db.AbortImport(t.Context(), id))
	c.link(waybill.BackupOptions{})

	lose()
	c.link(waybill.BackupOptions{})
	require.Equal(t, []waybill.ImportState{waybill.ImportAborted, waybill.ImportUndecided}, c.states(id))
	_, err := c.db.CommitImport(c.patience(), id)
	require.NoError(t, err, "this order is newer than the loss")
	c.link(waybill.BackupOptions{})
	require.Equal(t, []waybill.ImportState{waybill.ImportAborted, waybill.ImportCommitted}, c.states(id))
}
