package restore_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/tallowmere/waybill"
	"github.com/tallowmere/waybill/api/wire"
	"github.com/tallowmere/waybill/internal/backups/blob/blobtest"
	"github.com/tallowmere/waybill/internal/backups/blob/s3test"
	"github.com/tallowmere/waybill/internal/base/keys"
	"github.com/tallowmere/waybill/internal/base/span"
	"github.com/tallowmere/waybill/internal/node/rescue"
	"github.com/tallowmere/waybill/internal/node/server"
	"github.com/tallowmere/waybill/internal/node/server/servertest"
)

// apart returns a cluster with its own tables on nodes 1 to 3, and users' ranges on nodes 4 to 6.
func apart(t *testing.T, options ...func(*server.Config)) *cluster {
	t.Parallel()
	c := start(t, 6, blobtest.NewMemory().Faulty, append(options, noLevelling)...)
	c.split("k", "z")
	c.eventually("users' ranges alone on the last three nodes", c.separate)
	return c
}

// lag stops a node once it has all that its two peers have. It returns a function that loses those for good.
func (c *cluster) lag(i int) (lose func()) {
	first := i / 3 * 3
	peers := slices.DeleteFunc([]int{first, first + 1, first + 2}, func(peer int) bool { return peer == i })
	// With one peer away, an entry commits only once the node has it.
	c.Stop(peers[0])
	require.NoError(c.t, c.KV(i).Router().Each(c.t.Context(), keys.All, 1, func(span.Span) *wire.Request {
		return &wire.Request{ImportStep: &wire.ImportStep{Import: 1, Step: wire.ImportStep_INQUIRE, Timestamp: 1}}
	}, func(span.Span, *wire.Response) error { return nil }))
	c.Restart(peers[0])
	c.eventually("health", func() bool {
		status, err := c.db.Status(c.t.Context())
		return err == nil && status.Healthy
	})
	c.Stop(i)
	return func() { c.recoverWithout(peers...) }
}

func keepPartial(*rescue.Plan) error { return nil }

func (c *cluster) recoverWithout(lost ...int) { c.recoverBy(keepPartial, lost...) }

func (c *cluster) recoverBy(choose func(*rescue.Plan) error, lost ...int) *rescue.Plan {
	var survivors []int
	var numbers []uint32
	var surveys []*rescue.Survey
	for i := range c.Endpoints() {
		c.Stop(i)
	}
	for i := range c.Endpoints() {
		if slices.Contains(lost, i) {
			numbers = append(numbers, uint32(i+1))
			continue
		}
		survey, err := server.Survey(c.Disk(i), servertest.Dir)
		require.NoError(c.t, err)
		survivors, surveys = append(survivors, i), append(surveys, survey)
	}
	plan, err := rescue.NewPlan(surveys, numbers)
	require.NoError(c.t, err)
	require.NoError(c.t, choose(plan))
	for _, i := range survivors {
		require.NoError(c.t, server.Apply(c.t.Context(), plan, c.Disk(i), servertest.Dir))
	}
	if len(survivors) == 1 {
		c.SetAlone(survivors[0])
	}
	for _, i := range survivors {
		c.Launch(i)
	}
	for _, i := range survivors {
		c.AwaitReady(i)
	}
	return plan
}

func (c *cluster) patience() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), servertest.Patience)
	c.t.Cleanup(cancel)
	return ctx
}

// step takes a held import through the first steps of its commit, which repeats them.
func (c *cluster) step(id waybill.JobID, prefix string, steps ...wire.ImportStep_Step) {
	for _, step := range steps {
		s := span.Prefix(keys.User([]byte(prefix)))
		_, err := c.KV(1).Router().Do(c.t.Context(), &wire.Request{Key: s.Start, End: s.End, ImportStep: &wire.ImportStep{Import: uint64(id), Step: step}})
		require.NoError(c.t, err)
	}
}

func (c *cluster) awaitState(id waybill.JobID, want waybill.JobState) (job waybill.Job) {
	c.eventually("a job that is "+string(want), func() bool {
		job, _ = c.db.Job(c.patience(), id)
		return job.State == want
	})
	return job
}

// withServer has the nodes reach blob servers by their URLs, as an auditor does.
func withServer(cfg *server.Config) { cfg.Blobs = nil }

func (c *cluster) served() served {
	endpoint, _ := s3test.Serve(c.t)
	return served{c, chainURL + "?endpoint=" + endpoint}
}

func (s served) states(id waybill.JobID) (states []waybill.ImportState) {
	imports, err := s.open().Imports()
	require.NoError(s.t, err)
	for _, imp := range imports {
		if imp.Job == id {
			states = append(states, imp.State)
		}
	}
	return states
}

// I8, here and below.
func TestRecoveredRangeIsNotReservedForEverByAFinishedRestore(t *testing.T) {
	c := apart(t)
	c.write(numbered("k/", 50, 1, "a value of some length"))
	c.backUp()
	reserved := func() bool {
		_, err := c.db.Delete(t.Context(), []byte("m/probe"))
		return errors.Is(err, waybill.ErrSpanBusy)
	}
	reading := c.gate(1, func(call blobtest.Call) bool { return call.Op == blobtest.OpGetRange && reserved() })
	options := waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte("m/")}
	id, err := c.db.StartRestore(t.Context(), chainURL, options)
	require.NoError(t, err)
	reading.await(t)
	lose := c.lag(5)
	reading.open()
	_, err = c.db.WaitRestore(t.Context(), id, nil)
	require.NoError(t, err)

	lose()
	require.ErrorIs(t, c.awaitState(id, waybill.JobFailed).Err, waybill.ErrOutcomeUnknown)
	_, err = c.db.Restore(c.patience(), chainURL, options)
	require.NoError(t, err)
	require.Equal(t, c.record, c.scan("m/"))
}

func TestRecoveredRangeLearnsWhatBecameOfAnImport(t *testing.T) {
	t.Parallel()
	rows := numbered("m/", 20, 1, "imported")
	for name, test := range map[string]struct {
		// The survivor had staged the rows, and had promised.
		staged, promised, commit bool
		want                     waybill.JobState
		listed                   waybill.ImportState
	}{
		"promised":      {true, true, true, waybill.JobSucceeded, waybill.ImportCommitted},
		"staged":        {true, false, true, waybill.JobFailed, waybill.ImportPartial},
		"missed it all": {false, false, true, waybill.JobFailed, waybill.ImportPartial},
		"aborted":       {true, false, false, waybill.JobCancelled, waybill.ImportAborted},
	} {
		t.Run(name, func(t *testing.T) {
			// A mender would take the promise that is made here for lost history.
			var mending atomic.Bool
			c := apart(t, withServer, func(cfg *server.Config) {
				if !mending.Load() {
					cfg.Limits.Ingest.MendEvery = time.Hour
				}
			}).served()
			var id waybill.JobID
			if test.staged {
				id = c.hold(rows)
			}
			if test.promised {
				c.step(id, "m/", wire.ImportStep_RECONCILE, wire.ImportStep_PROMISE)
			}
			lose := c.lag(5)
			if !test.staged {
				id = c.hold(rows)
			}
			if test.commit {
				_, err := c.db.CommitImport(t.Context(), id)
				require.NoError(t, err)
			} else {
				require.NoError(t, c.db.AbortImport(t.Context(), id))
			}

			mending.Store(true)
			lose()
			c.awaitState(id, test.want)
			if test.promised {
				require.Equal(t, rows, c.scan(""))
			} else {
				require.Empty(t, c.scan(""))
			}
			c.eventually("a merge, which no undecided import allows", func() bool { return c.db.Merge(c.patience(), []byte("z")) == nil })
			c.link(waybill.BackupOptions{})
			require.Equal(t, []waybill.ImportState{test.listed}, c.states(id))
			live, err := c.db.Fingerprint(t.Context(), waybill.Span{})
			require.NoError(t, err)
			archived, err := c.open().Fingerprint(t.Context(), waybill.Latest, nil)
			require.NoError(t, err)
			require.Equal(t, live, archived)
		})
	}
}

// P6. Here the decision comes after the recovery, so nothing keeps it from being right.
func TestImportDoesNotCommitWithoutTheRowsThatARecoveredRangeLost(t *testing.T) {
	c := apart(t)
	lose := c.lag(5)
	id := c.hold(numbered("m/", 20, 1, "imported"))
	lose()
	_, err := c.db.CommitImport(c.patience(), id)
	require.ErrorIs(t, err, waybill.ErrRefused)
	require.Empty(t, c.scan(""))
}

func TestJobLearnsTheDecisionThatTheClustersOwnTablesLost(t *testing.T) {
	t.Parallel()
	rows := numbered("m/", 20, 1, "imported")
	for name, commit := range map[string]bool{"commit": true, "abort": false} {
		t.Run(name, func(t *testing.T) {
			c := apart(t)
			id := c.hold(rows)
			lose := c.lag(2)
			if !commit {
				require.NoError(t, c.db.AbortImport(t.Context(), id))
				lose()
				c.awaitState(id, waybill.JobCancelled)
				require.Empty(t, c.scan(""))
				return
			}
			at, err := c.db.CommitImport(t.Context(), id)
			require.NoError(t, err)
			lose()
			require.ErrorIs(t, c.db.AbortImport(c.patience(), id), waybill.ErrRefused)
			result, err := c.db.WaitImport(c.patience(), id, nil)
			require.NoError(t, err)
			require.Equal(t, waybill.ImportResult{Job: id, Rows: 20, Timestamp: at}, result)
			require.Equal(t, rows, c.scan(""))
		})
	}
}

// The cluster's own tables go back to when the job had only just been submitted.
func TestRestoreThatTheRangesShowSucceedsThoughItsRecordWasPutBack(t *testing.T) {
	c := apart(t)
	c.write(numbered("k/", 50, 1, "a value of some length"))
	c.backUp()
	reading := c.gate(1, func(call blobtest.Call) bool { return call.Op == blobtest.OpGetRange })
	id, err := c.db.StartRestore(t.Context(), chainURL, waybill.RestoreOptions{AsOf: waybill.Latest, IntoPrefix: []byte("m/")})
	require.NoError(t, err)
	reading.await(t)
	lose := c.lag(2)
	reading.open()
	first, err := c.db.WaitRestore(t.Context(), id, nil)
	require.NoError(t, err)

	lose()
	again, err := c.db.WaitRestore(c.patience(), id, nil)
	require.NoError(t, err)
	require.Equal(t, first, again)
	require.Equal(t, c.record, c.scan("m/"))
}

func TestAuditsAndFeedsDoNotPassOverARecovery(t *testing.T) {
	t.Parallel()
	c := start(t, 3, blobtest.NewMemory().Faulty, withServer).served()
	c.split("a", "b", "c", "d") // With more ranges than nodes, a feed asks the stores which are idle.
	c.write(state{"k": "packed"})
	id := c.hold(numbered("m/", 20, 1, "imported"))
	lose := c.lag(2)
	c.write(state{"k": "delivered"})
	_, err := c.db.CommitImport(t.Context(), id)
	require.NoError(t, err)
	resolved := c.link(waybill.BackupOptions{}).End
	lose()

	feed := func(since waybill.Timestamp) error {
		for _, err := range c.db.Changes(c.patience(), waybill.Span{}, since, 0) {
			if err != nil {
				return err
			}
		}
		return nil
	}
	require.NoError(t, feed(c.now("").at))
	require.ErrorIs(t, feed(resolved), waybill.ErrNotCovered)

	require.NoError(t, c.db.AbortImport(c.patience(), id))
	c.link(waybill.BackupOptions{})
	require.Equal(t, []waybill.ImportState{waybill.ImportCommitted, waybill.ImportLost}, c.states(id))

	history := func(asOf waybill.Timestamp) (values []string, _ error) {
		for row, err := range c.open().History(t.Context(), asOf, []byte("k")) {
			if err != nil {
				return values, err
			}
			values = append(values, string(row.Value))
		}
		return values, nil
	}
	values, err := history(waybill.Latest)
	require.Equal(t, []string{"packed"}, values)
	require.ErrorIs(t, err, waybill.ErrNotCovered)
	require.ErrorContains(t, err, fmt.Sprint("as of ", uint64(resolved)))
	values, err = history(resolved)
	require.NoError(t, err)
	require.Equal(t, []string{"delivered", "packed"}, values)
}
