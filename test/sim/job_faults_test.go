package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api"
	"github.com/tallowmere/waybill/internal/backups/archive"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
)

// namedWithin is how soon a job that stands still is named.
const namedWithin = 30 * time.Second

func writes(call blobtest.Call) bool {
	return call.Op == blobtest.OpPut || call.Op == blobtest.OpPutIfAbsent
}

func hang(ctx context.Context, _ blobtest.Call) error {
	select {
	case <-ctx.Done():
	case <-time.After(time.Minute):
	}
	return blobtest.Unreachable()
}

func storageFaults() map[string]blobtest.Fault {
	return map[string]blobtest.Fault{
		"down": func(context.Context, blobtest.Call) error { return blobtest.Unreachable() },
		"denied": func(context.Context, blobtest.Call) error {
			return api.Errorf(api.Code_PERMISSION_DENIED, "unknown key")
		},
		"hung": hang,
		"full": func(_ context.Context, call blobtest.Call) error {
			if writes(call) {
				return api.Errorf(api.Code_DISK_FULL, "no room")
			}
			return nil
		},
	}
}

const importURL = "s3://test/rows.csv"

func storageJobs() map[string]func(context.Context, *waybill.DB) error {
	failure := func(_ any, err error) error { return err }
	return map[string]func(context.Context, *waybill.DB) error{
		"import": func(ctx context.Context, db *waybill.DB) error {
			return failure(db.ImportFiles(ctx, []string{importURL}, waybill.ImportOptions{OnExisting: waybill.ReplaceExisting}))
		},
		"backup": func(ctx context.Context, db *waybill.DB) error {
			return failure(db.Backup(ctx, standbyURL, waybill.BackupOptions{}))
		},
		"restore": func(ctx context.Context, db *waybill.DB) error {
			return failure(db.Restore(ctx, standbyURL, waybill.RestoreOptions{AsOf: waybill.Latest, Span: new(waybill.Prefix("k")), ReplaceSpan: true}))
		},
		"compaction": func(ctx context.Context, db *waybill.DB) error {
			return failure(db.CompactBackup(ctx, standbyURL))
		},
		"expiry": func(ctx context.Context, db *waybill.DB) error {
			now, err := db.Now(ctx)
			return errors.Join(err, failure(db.ExpireBackup(ctx, standbyURL, waybill.ExpireOptions{Before: now, Apply: true})))
		},
	}
}

// failFromStep starts a job, and has a fault meet all its calls of the storage from some one on. It reports whether the job got that far.
func (s stage) failFromStep(step int32, fault blobtest.Fault, run func(context.Context, *waybill.DB) error) (ended func() error, reached bool) {
	s.blobs.SetFault(s.beforeBlob)
	for _, full := range []bool{true, false} {
		require.NoError(s.t, s.put("k"))
		s.link(waybill.BackupOptions{Full: full})
	}
	var calls atomic.Int32
	events := make(chan bool, 2)
	met := sync.OnceFunc(func() { events <- true })
	s.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
		// The looks for a fence are no job's.
		if call.Applied || strings.HasPrefix(call.Name, archive.WordsPrefix) || calls.Add(1) < step {
			return s.beforeBlob(ctx, call)
		}
		met()
		return fault(ctx, call)
	})
	ended = aside(func() error {
		defer func() { events <- false }()
		return run(s.within(5*time.Minute), s.db)
	})
	return ended, <-events
}

func (s stage) lastJob() waybill.Job {
	jobs, err := s.db.Jobs(s.within(patience))
	require.NoError(s.t, err)
	return jobs[len(jobs)-1]
}

// requireEndsOrIsNamed also requires an answer to a cancel, and an end without one, though the storage stays as it is.
func (s stage) requireEndsOrIsNamed(ended func() error, cancel bool) {
	_, _ = s.db.WaitJob(s.within(namedWithin), s.lastJob().ID, nil) // What it came to is read next.
	if job := s.lastJob(); job.State == waybill.JobRunning && job.Progress.StalledFor == 0 {
		_, _ = s.db.WaitJob(s.within(namedWithin), job.ID, nil) // It may have got further since the fault began.
	}
	status := s.status()
	if job := s.lastJob(); job.State == waybill.JobRunning {
		require.Positive(s.t, job.Progress.StalledFor, "%+v", job)
		require.Contains(s.t, strings.Join(slices.Concat(status.Problems, status.Notes), " "), fmt.Sprintf("Job %s (%s) on node %d has made no progress", job.ID, job.Kind, job.Node))
		if cancel {
			ctx := s.within(namedWithin)
			_, _ = s.db.CancelJob(ctx, job.ID) // Any answer will do.
			require.NoError(s.t, ctx.Err())
		}
	}
	_ = ended()
	require.NotEqual(s.t, waybill.JobRunning, s.lastJob().State)
}

// P8.
func TestEveryJobEndsOrIsNamedWheneverItsStorageFails(t *testing.T) {
	t.Parallel()
	for kind, run := range storageJobs() {
		for name, fault := range storageFaults() {
			t.Run(kind+"-"+name, func(t *testing.T) {
				onStage(t, 1, func(s stage) {
					require.NoError(s.t, s.blobs.Store().Put(s.within(patience), "rows.csv", []byte("key,value\nk,v\n")))
					for step, reached := int32(1), true; reached; step += 1 + step/6 {
						s.t.Log("step", step)
						var ended func() error
						ended, reached = s.failFromStep(step, fault, run)
						s.requireEndsOrIsNamed(ended, name == "hung" || step%2 == 0)
					}
				})
			})
		}
	}
}

// B9.
func TestEveryJobSucceedsWheneverItsOwnerIsDeniedTheStorage(t *testing.T) {
	t.Parallel()
	for kind, run := range storageJobs() {
		t.Run(kind, func(t *testing.T) {
			onStage(t, 3, func(s stage) {
				require.NoError(s.t, s.blobs.Store().Put(s.within(patience), "rows.csv", []byte("key,value\nk,v\n")))
				for step, reached := int32(1), true; reached; step += 1 + step/3 {
					var denied atomic.Bool
					deny := func(context.Context, blobtest.Call) error {
						if !denied.Swap(true) {
							s.node(s.lastJob().Node).process.denied.Store(true)
						}
						return nil
					}
					var ended func() error
					ended, reached = s.failFromStep(step, deny, run)
					require.NoError(s.t, ended(), "step %d", step)
					for _, m := range s.machines {
						m.process.denied.Store(false)
					}
				}
			})
		})
	}
}

func TestBackupEndsIfItsStorageFillsJustAfterItsManifest(t *testing.T) {
	onStage(t, 1, func(s stage) {
		s.link(waybill.BackupOptions{})
		var full atomic.Bool
		s.blobs.SetFault(func(ctx context.Context, call blobtest.Call) error {
			full.CompareAndSwap(false, writes(call) && strings.HasPrefix(call.Name, "heads/"))
			if full.Load() {
				return storageFaults()["full"](ctx, call)
			}
			return nil
		})
		ended := aside(func() error { return storageJobs()["backup"](s.within(time.Minute), s.db) })
		time.Sleep(namedWithin / 2)
		require.Contains(s.t, strings.Join(s.status().Problems, " "), "no room")
		_, err := s.db.CancelJob(s.within(5*time.Second), s.lastJob().ID)
		require.ErrorIs(s.t, err, waybill.ErrRefused)
		require.ErrorContains(s.t, ended(), "manifest is stored")
		s.blobs.SetFault(nil)
		require.EqualValues(s.t, 2, s.link(waybill.BackupOptions{}).Link)
	})
}

// In a cluster of one, no sound copy can come.
func TestRestoreOverABadBlockEnds(t *testing.T) {
	onStage(t, 1, func(s stage) {
		s.fillTables()
		s.link(waybill.BackupOptions{})
		s.terminate(s.node(1))
		s.node(1).start(0)
		require.NoError(s.t, s.awaitHealth())
		s.rotRow(s.node(1), 2, 1)
		_, err := s.db.Restore(s.within(time.Minute), standbyURL, waybill.RestoreOptions{AsOf: waybill.Latest, Span: new(waybill.Prefix("r")), ReplaceSpan: true})
		require.ErrorIs(s.t, err, waybill.ErrDamaged)
		require.Equal(s.t, waybill.JobFailed, s.lastJob().State)
	})
}
