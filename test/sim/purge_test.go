package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
)

// importEvery imports rows under "r/", whose numbers go up in steps.
func (s stage) importEvery(step int, opts waybill.ImportOptions) {
	_, err := s.db.ImportRows(s.within(patience), func(yield func(waybill.Row, error) bool) {
		for i := 0; i < 600 && yield(waybill.Row{Key: fmt.Appendf(nil, "r/%03d", i), Value: fmt.Append(nil, step)}, nil); {
			i += step
		}
	}, opts)
	require.NoError(s.t, err)
}

// crashOwnerAt kills a job's node once the job has done some of a phase.
func (s stage) crashOwnerAt(id waybill.JobID, phase string) *machine {
	for {
		job, err := s.db.Job(s.within(patience), id)
		require.NoError(s.t, err)
		require.Equal(s.t, waybill.JobRunning, job.State, "%+v", job)
		if job.Progress.Phase == phase && job.Progress.Done > 0 {
			s.node(job.Node).crash()
			return s.node(job.Node)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// P6, P7, I11, I13.
func TestPurgesAndReplacementsOutliveTheirNodesAndRestoreExactly(t *testing.T) {
	onPreparedStage(t, 3, func(s stage) { s.limits.PageScanned = 4 }, func(s stage) {
		all, moments := waybill.Prefix("r/"), map[waybill.Timestamp]uint64{}
		backUp := func(rows uint64) waybill.Timestamp {
			link, err := s.db.Backup(s.within(patience), backupURL, waybill.BackupOptions{Span: &all})
			require.NoError(t, err)
			moments[link.End] = rows
			return link.End
		}
		s.importEvery(3, waybill.ImportOptions{})
		few := backUp(200)
		kinds := []struct {
			phase string
			left  uint64
			start func() (waybill.JobID, error)
		}{
			{"ingesting", 0, func() (waybill.JobID, error) {
				result, err := s.db.Purge(s.within(patience), all, waybill.PurgeOptions{Detach: true})
				return result.Job, err
			}},
			{"finding rows to delete", 200, func() (waybill.JobID, error) {
				return s.db.StartRestore(s.within(patience), backupURL, waybill.RestoreOptions{AsOf: few, Span: &all, ReplaceSpan: true})
			}},
		}
		for _, m := range s.machines {
			m.syncTime.Store(int64(30 * time.Millisecond))
		}
		for _, kind := range kinds {
			s.importEvery(1, waybill.ImportOptions{OnExisting: waybill.ReplaceExisting})
			for _, abort := range []bool{true, false} {
				id, err := kind.start()
				require.NoError(t, err)
				lost := s.crashOwnerAt(id, kind.phase)
				backUp(600)
				if abort {
					_, err = s.db.CancelJob(s.within(patience), id)
					backUp(600)
				} else {
					_, err = s.db.WaitJob(s.within(patience), id, nil)
					backUp(kind.left)
				}
				require.NoError(t, err)
				lost.start(0)
				require.NoError(t, s.awaitHealth())
			}
		}
		for at, rows := range moments {
			live, err := s.db.AsOf(at).Fingerprint(s.within(patience), all)
			require.NoError(t, err)
			require.Equal(t, rows, live.Rows)
			restored, err := s.db.Restore(s.within(patience), backupURL, waybill.RestoreOptions{AsOf: at, Span: &all, ReplaceSpan: true, DryRun: true})
			require.NoError(t, err)
			require.Equal(t, live, restored.Fingerprint)
		}
	})
}

// T4.
func TestScheduledPurgesGoOnlyByTimeThatHasLasted(t *testing.T) {
	onPreparedStage(t, 3, func(s stage) { s.limits.SteadyTime = 90 * time.Second }, func(s stage) {
		all := waybill.Prefix("r/")
		left := func(after time.Duration) uint64 {
			time.Sleep(after)
			rows, err := s.db.Count(s.within(patience), all)
			require.NoError(t, err)
			return rows
		}
		require.NoError(t, s.put("r/old"))
		require.NoError(t, s.db.SetPurgeSchedule(s.within(patience), waybill.PurgeSchedule{Span: all, OlderThan: time.Hour, Every: time.Minute}))
		require.EqualValues(t, 1, left(2*time.Minute))
		for _, m := range s.machines {
			m.skew.Add(int64(2 * time.Hour))
		}
		require.EqualValues(t, 1, left(time.Minute))
		require.NoError(t, s.put("r/new"))
		s.node(1).crash()
		require.EqualValues(t, 1, left(3*time.Minute))
		_, err := s.db.Get(s.within(patience), []byte("r/new"))
		require.NoError(t, err)
	})
}

func TestFailingPurgeScheduleIsAProblemUntilAPurgeSucceeds(t *testing.T) {
	onPreparedStage(t, 3, func(s stage) { s.limits.SteadyTime = time.Second }, func(s stage) {
		all := waybill.Prefix("r/")
		require.NoError(t, s.put("r/old"))
		inTheWay, err := s.db.ImportRows(s.within(patience), func(yield func(waybill.Row, error) bool) {
			yield(waybill.Row{Key: []byte("r/new")}, nil)
		}, waybill.ImportOptions{ReplaceSpan: &all, Hold: true})
		require.NoError(t, err)
		require.NoError(t, s.db.SetPurgeSchedule(s.within(patience), waybill.PurgeSchedule{Span: all, OlderThan: time.Second}))
		time.Sleep(40 * time.Second)
		s.requireProblem(`purges of the keys from "r/" to "r0" are failing`)
		for range 2000 {
			time.Sleep(25 * time.Millisecond)
			require.NotEmpty(t, s.status().Problems, "also while the next purge runs")
		}
		require.NoError(t, s.db.AbortImport(s.within(patience), inTheWay.Job))
		time.Sleep(90 * time.Second)
		require.Empty(t, s.status().Problems)
	})
}
